{{- $it := dict "root" . "role" "gateway" "credentials" .Values.secrets.node }}
apiVersion: v1
kind: Service
metadata: {{- include "tidemark.metadata" $it | nindent 2 }}
spec:
  selector: {{- include "tidemark.labels" $it | nindent 4 }}
  ports:
    - {name: api, port: 7402}
---
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "tidemark.metadata" $it | nindent 2 }}
spec:
  replicas: {{ ternary 0 .Values.gateway.replicas .Values.stopped }}
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 1}}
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
            - gateway
            - --name=$(POD)
            - --listen=0.0.0.0:7402
            - --debug-listen=0.0.0.0:7403
            {{- with .Values.gateway.source }}
            - {{ print "--source=" . | quote }}
            {{- end }}
          ports:
            - {name: api, containerPort: 7402}
            - {name: debug, containerPort: 7403}
          resources: {{ toJson .Values.gateway.resources }}
          {{- include "tidemark.probes" (list "127.0.0.1:7402") | nindent 10 }}
---
{{ include "tidemark.budget" $it }}
