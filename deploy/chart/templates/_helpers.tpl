{{/* Most of these take a dict of root, the chart's context, and role. */}}

{{- define "tidemark.name" -}}
{{- if gt (len .root.Release.Name) 44 }}{{ fail "the release's name may have up to 44 characters, since the pods' labels are made of it" }}{{ end -}}
{{ .root.Release.Name }}-{{ .role }}
{{- end }}

{{- define "tidemark.labels" -}}
app.kubernetes.io/name: tidemark
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "tidemark.metadata" -}}
name: {{ include "tidemark.name" . }}
labels: {{- include "tidemark.labels" . | nindent 2 }}
{{- end }}

{{- define "tidemark.controlDomain" -}}
{{ .Release.Name }}-control.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The control nodes at a port, with their names if named is set. */}}
{{- define "tidemark.controls" -}}
{{- range $i := until 3 }}
{{- $pod := printf "%s-control-%d" $.root.Release.Name $i }}
{{- if $i }},{{ end }}{{ if $.named }}{{ $pod }}={{ end }}{{ $pod }}.{{ include "tidemark.controlDomain" $.root }}:{{ $.port }}
{{- end }}
{{- end }}

{{/* What every pod has. credentials names its secret. */}}
{{- define "tidemark.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
nodeSelector: {{ toJson .root.Values.nodeSelector }}
tolerations: {{ toJson .root.Values.tolerations }}
{{- with .root.Values.imagePullSecrets }}
imagePullSecrets:
{{- range . }}
  - name: {{ . | quote }}
{{- end }}
{{- end }}
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: kubernetes.io/hostname
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "tidemark.labels" . | nindent 8 }}
volumes:
  - {name: tmp, emptyDir: {sizeLimit: {{ .scratch | default "256Mi" }}}}
  - {name: credentials, secret: {secretName: {{ .credentials | quote }}, defaultMode: 288}}
{{- with .root.Values.secrets.databases }}
  - {name: databases, secret: {secretName: {{ . | quote }}, defaultMode: 288}}
{{- end }}
{{- end }}

{{- define "tidemark.container" -}}
name: {{ .role }}
image: {{ .root.Values.image | quote }}
securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
env:
  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: TIDEMARK_CONTROL, value: {{ include "tidemark.controls" (dict "root" .root "port" 7400) | quote }}}
  - {name: TIDEMARK_CREDENTIALS, value: /credentials}
  - {name: TIDEMARK_LOG_FORMAT, value: json}
  - {name: TMPDIR, value: /tmp}
volumeMounts:
  - {name: tmp, mountPath: /tmp}
  - {name: credentials, mountPath: /credentials, readOnly: true}
{{- if .root.Values.secrets.databases }}
  - {name: databases, mountPath: /databases, readOnly: true}
{{- end }}
{{- end }}

{{/* Every port wants a client certificate, which the kubelet's own probes lack. A node that waits for others is alive, and is not restarted. */}}
{{- define "tidemark.probes" -}}
livenessProbe:
  exec: {command: [/tidemark, node, probe, --at, "127.0.0.1:7403"]}
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  exec: {command: {{ concat (list "/tidemark" "node" "probe" "--at") . | toJson }}}
  timeoutSeconds: 5
  periodSeconds: 5
{{- end }}

{{- define "tidemark.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "tidemark.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tidemark.labels" . | nindent 6 }}
{{- end }}
