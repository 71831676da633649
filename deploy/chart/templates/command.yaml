{{- if .Values.command }}
{{- $it := dict "root" . "role" "command" "credentials" (required "a command needs secrets.operator" .Values.secrets.operator) }}
apiVersion: batch/v1
kind: Job
metadata: {{- include "tidemark.metadata" $it | nindent 2 }}
spec:
  # A switch is the operator's to try again.
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "tidemark.labels" $it | nindent 8 }}
    spec:
      restartPolicy: Never
      {{- include "tidemark.pod" $it | nindent 6 }}
        {{- with .Values.secrets.migration }}
        - {name: migration, secret: {secretName: {{ . | quote }}, defaultMode: 288}}
        {{- end }}
      containers:
        - {{- include "tidemark.container" $it | nindent 10 }}
            {{- if .Values.secrets.migration }}
            - {name: migration, mountPath: /migration, readOnly: true}
            {{- end }}
          {{- with .Values.secrets.passwords }}
          envFrom:
            - secretRef: {name: {{ . | quote }}}
          {{- end }}
          args: {{ toStrings .Values.command | toJson }}
{{- end }}
