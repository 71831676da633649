# Example Prometheus rules. They assume one cluster, whose control nodes are the job "tidemark".
# Every control node reports the same migration, so the rules take the maximum.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkHasNoLeader
        expr: absent(tidemark_status_current == 1)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No control node hears from a leader. Nothing can switch, and the log is piling up."}
      - alert: TidemarkHalted
        expr: max(tidemark_phase{phase="halted"}) == 1
        labels: {severity: page}
        annotations: {summary: "The migration has halted. tidemark status gives the cause and the way on."}
      - alert: TidemarkSwitchStuck
        expr: max(tidemark_phase{phase="switching"}) == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "A switch has not ended. Writes may be refused."}
      - alert: TidemarkDrift
        expr: max(tidemark_drift_keys) > 0
        labels: {severity: page}
        annotations: {summary: "Mismatched keys: {{ $value }}. tidemark verify lists them."}
      - alert: TidemarkForeignWrite
        expr: max(tidemark_foreign_writes) > 0
        labels: {severity: page}
        annotations: {summary: "Writes to a side that was not live: {{ $value }}. tidemark verify lists them."}
      - alert: TidemarkSilentDamage
        expr: max(tidemark_open_damage_findings) > 0
        labels: {severity: page}
        annotations: {summary: "The scrub found stored bytes that nobody wrote."}
      - alert: TidemarkWrongVersion
        expr: max(delta(tidemark_wrong_versions[10m])) > 0
        labels: {severity: page}
        annotations: {summary: "The standby did not hold what replay wrote. tidemark verify names the keys."}
      - alert: TidemarkLogNearItsCap
        expr: max(tidemark_retained_log_bytes) > 0.5 * max(tidemark_max_retained_log_bytes) or max(tidemark_lag_seconds) > 0.5 * (max(tidemark_log_window_seconds) > 0)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The migration has used over half of the log that it can keep. At the cap it halts."}
      - alert: TidemarkLagging
        expr: max(tidemark_lag_seconds) > 10 unless on () tidemark_phase{phase="paused"} == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Replay is {{ $value | humanizeDuration }} behind, so a switch would be refused."}
      - alert: TidemarkProofStale
        expr: max(tidemark_proof_age_seconds) > 60 unless on () tidemark_phase{phase="paused"} == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Changes have gone unchecked for {{ $value | humanizeDuration }}."}
      - alert: TidemarkScrubSlow
        expr: max by (side) (tidemark_scrub_age_seconds) > 600 and on () tidemark_phase{phase="replicating"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Silent damage on the {{ $labels.side }} could go unseen for over 10 minutes."}
      - alert: TidemarkRetrying
        expr: max(tidemark_retrying_errors) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Something keeps failing. tidemark status shows it under Retrying."}
      - alert: TidemarkNodeSilent
        expr: max by (role, node) (tidemark_node_silent_seconds) > 15
        labels: {severity: ticket}
        annotations: {summary: "The {{ $labels.role }} {{ $labels.node }} has stopped reporting."}
