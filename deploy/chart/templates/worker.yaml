{{- $it := dict "root" . "role" "worker" "credentials" .Values.secrets.node "scratch" .Values.worker.scratch }}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "tidemark.metadata" $it | nindent 2 }}
spec:
  replicas: {{ ternary 0 .Values.worker.replicas .Values.stopped }}
  selector:
    matchLabels: {{- include "tidemark.labels" $it | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidemark.labels" $it | nindent 8 }}
    spec:
      {{- include "tidemark.pod" $it | nindent 6 }}
      containers:
        - {{- include "tidemark.container" $it | nindent 10 }}
          args:
            - node
            - worker
            - --name=$(POD)
            - --debug-listen=0.0.0.0:7403
          ports:
            - {name: debug, containerPort: 7403}
          resources: {{ toJson .Values.worker.resources }}
          {{- include "tidemark.probes" (list "127.0.0.1:7403") | nindent 10 }}
---
{{ include "tidemark.budget" $it }}
