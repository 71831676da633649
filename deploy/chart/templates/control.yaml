{{- $it := dict "root" . "role" "control" "credentials" .Values.secrets.node }}
apiVersion: v1
kind: Service
metadata: {{- include "tidemark.metadata" $it | nindent 2 }}
spec:
  clusterIP: None
  # None is ready before they have found each other.
  publishNotReadyAddresses: true
  selector: {{- include "tidemark.labels" $it | nindent 4 }}
  ports:
    - {name: api, port: 7400}
    - {name: peers, port: 7401}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "tidemark.metadata" $it | nindent 2 }}
spec:
  serviceName: {{ include "tidemark.name" $it }}
  replicas: {{ ternary 0 3 .Values.stopped }}
  # The first start waits for all three.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "tidemark.labels" $it | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidemark.labels" $it | nindent 8 }}
    spec:
      {{- include "tidemark.pod" $it | nindent 6 }}
      containers:
        - {{- include "tidemark.container" $it | nindent 10 }}
            - {name: data, mountPath: /data}
          args:
            - node
            - control
            - --name=$(POD)
            - --dir=/data/node
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).{{ include "tidemark.controlDomain" . }}:7400
            - --peer-listen=0.0.0.0:7401
            - --peers={{ include "tidemark.controls" (dict "root" . "port" 7401 "named" true) }}
            - --debug-listen=0.0.0.0:7403
          ports:
            - {name: api, containerPort: 7400}
            - {name: peers, containerPort: 7401}
            - {name: debug, containerPort: 7403}
          resources: {{ toJson .Values.control.resources }}
          {{- include "tidemark.probes" (list "127.0.0.1:7400" "--ready") | nindent 10 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.control.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources: {requests: {storage: {{ .Values.control.storage }}}}
---
{{ include "tidemark.budget" $it }}
