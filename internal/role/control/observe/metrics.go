package observe

import (
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

var phases = []api.Phase{
	api.Idle, api.Starting, api.Copying, api.Verifying, api.Replicating, api.Switching,
	api.Paused, api.Halted, api.Finishing, api.Finished, api.Aborting, api.Aborted,
}

// collector gives the latest status as metrics. It gives none from a stale one,
// which would pass for a healthy migration.
type collector struct{ *Observer }

// Describe names nothing, since the metrics come and go with the migration.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	view, m := c.view.Load(), emitter(metrics)
	m.emit("status_current", "1 if the leading control node has answered this one lately.", truth(!view.Stale()))
	if view.Stale() {
		return
	}
	m.migration(view.Status)
	m.progress(view.Status)
	m.proof(view.Status)
	m.production(view.Status)
	m.nodes(view.Nodes)
}

type emitter chan<- prometheus.Metric

// emit takes each label as a name and then a value. A name that ends in _total is a counter.
func (m emitter) emit(name, help string, value float64, labels ...string) {
	var names, values []string
	for pair := range slices.Chunk(labels, 2) {
		names, values = append(names, pair[0]), append(values, strings.ToValidUTF8(pair[1], "?"))
	}
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidemark_"+name, help, names, nil), kind, value, values...)
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (m emitter) migration(s api.Status) {
	for _, phase := range phases {
		m.emit("phase", "1 for the migration's phase.", truth(s.Phase == phase), "phase", string(phase))
	}
	for _, role := range []side.Role{side.Source, side.Target} {
		m.emit("live", "1 for the side that takes reads and writes.", truth(s.Live == role), "side", string(role))
	}
	if !s.Started.IsZero() {
		m.emit("started_timestamp_seconds", "When the migration started.", float64(s.Started.Unix()), "migration", s.Name)
	}
	m.emit("ready", "1 if a switch would be accepted now.", truth(s.Ready))
	m.emit("blockers", "Reasons why a switch would be refused.", float64(len(s.Blockers)))
	m.emit("retrying_errors", "Failures that are being retried.", float64(len(s.Errors)))
	m.emit("lag_seconds", "Age of the oldest commit that has not been replayed.", s.LagSeconds)
	m.emit("retained_log_bytes", "Log that the migration holds back on the live side.", float64(s.RetainedLogBytes))
	m.emit("max_retained_log_bytes", "Where the migration or the database lets go of the log, which halts the migration.", float64(s.MaxRetainedLogBytes))
	m.emit("log_window_seconds", "How far back a live log reaches that cannot be held back, or 0.", s.LogWindowSeconds)
	m.emit("replay_changes_total", "Changes read from the log.", float64(s.Replay.Changes))
	m.emit("replay_writes_total", "Writes that coalescing left of the changes.", float64(s.Replay.Writes))
	hottest := 0.0
	for _, key := range s.HotKeys {
		hottest = max(hottest, key.WritesPerSecond)
	}
	m.emit("hottest_key_writes_per_second", "Writes to the most written key.", hottest)
}

func (m emitter) progress(s api.Status) {
	for pass, p := range map[string]api.Progress{"copy": s.Copy, "sweep": s.Sweep} {
		m.emit("progress_ratio", "How far the pass has come, from 0 to 1.", p.Fraction, "pass", pass)
		m.emit("progress_rows", "Rows that the pass has done.", float64(p.Rows), "pass", pass)
		m.emit("progress_bytes", "Bytes that the pass has done.", float64(p.Bytes), "pass", pass)
		m.emit("remaining_seconds", "Estimate of the time that the pass still needs, or 0.", p.RemainingSeconds, "pass", pass)
	}
	m.emit("discarded_rows", "Copied rows that lost to a later change.", float64(s.Copy.Discarded))
	for _, t := range s.Tables {
		m.emit("table_copy_ratio", "How far a table's copy has come, from 0 to 1.", t.Copy.Fraction, "table", t.Name)
		if t.Halt != "" {
			m.emit("table_halted", "1 for a table that waits for recopy.", 1, "table", t.Name)
		}
	}
}

func (m emitter) proof(s api.Status) {
	m.emit("proof_age_seconds", "Age of the oldest change that has not been read back.", s.ProofAgeSeconds)
	m.emit("drift_keys", "Keys whose two copies differ.", float64(s.Drift))
	m.emit("foreign_writes", "Writes on record that a side took while it was not live, until they are dismissed.", float64(s.ForeignWrites))
	m.emit("checked_bytes_total", "Bytes read back to keep the proof current.", float64(s.Replay.CheckedBytes))
	m.emit("wrong_versions", "Keys on record for a version that the closed side did not hold after replay, up to 100.", float64(len(s.WrongVersions)))
	open := slices.DeleteFunc(slices.Clone(s.Damage), func(f plan.Finding) bool { return !f.Open })
	m.emit("open_damage_findings", "Findings of silent damage since which the sides have not been equal.", float64(len(open)))
	for _, scrub := range s.Scrub {
		m.emit("scrub_period_seconds", "Time from one pass of the scrub to the next, or 0 in the first.", scrub.PeriodSeconds, "side", string(scrub.Side))
		m.emit("scrub_age_seconds", "How long ago any stored byte was last read, at most.", scrub.AgeSeconds, "side", string(scrub.Side))
		m.emit("scrub_bytes", "What the scrub's latest whole pass read.", float64(scrub.Bytes), "side", string(scrub.Side))
	}
}

func (m emitter) production(s api.Status) {
	for kind, load := range map[string]api.Load{"read": s.Production.Reads, "write": s.Production.Writes} {
		m.emit("production_transactions_per_second", "The application's transactions.", load.PerSecond, "kind", kind)
		m.emit("production_p99_seconds", "The application's p99 latency.", load.P99Seconds, "kind", kind)
		m.emit("production_baseline_p99_seconds", "The p99 while copy and sweep stood still, or were at their floor.", load.BaselineP99Seconds, "kind", kind)
	}
	m.emit("production_probed", "1 if the reads are Tidemark's own probes, since no gateway has traffic.", truth(s.Production.Probed))
	m.emit("throttle_budget_bytes_per_second", "The budget of copy, sweep and scrub, or 0 for no limit.", s.Throttle.BytesPerSecond)
	m.emit("throttle_used_bytes_per_second", "What copy, sweep and scrub read.", s.Throttle.UsedBytesPerSecond)
	m.emit("throttle_cap_bytes_per_second", "The operator's cap, or 0 for none.", float64(s.MaxBytesPerSecond))
	m.emit("throttle_max_slowdown_ratio", "How much production's p99 may grow, or 0 if it is not watched.", float64(s.Throttle.MaxSlowdownPercent)/100)
}

func (m emitter) nodes(nodes []api.Node) {
	for _, n := range nodes {
		m.emit("node_silent_seconds", "Time since the leading control node heard from a node.", n.SilentSeconds, "role", n.Role, "node", n.Name)
		if n.Role == "worker" {
			m.emit("worker_feeds", "Logs that a worker reads.", float64(n.Feeds), "node", n.Name)
			m.emit("worker_tasks", "Ranges that a worker copies or sweeps.", float64(n.Tasks), "node", n.Name)
		}
	}
}
