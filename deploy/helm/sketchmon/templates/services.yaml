apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
spec:
  clusterIP: None
  # The coordinators must find each other before any is ready.
  publishNotReadyAddresses: true
  selector:
    {{- include "sketchmon.labels" (list . "coordinator") | nindent 4 }}
  ports:
    - {name: ingest, port: 7701}
    - {name: peer, port: 7702}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  type: {{ .Values.coordinators.apiServiceType }}
  selector:
    {{- include "sketchmon.labels" (list . "coordinator") | nindent 4 }}
  ports:
    - {name: api, port: 7700}
{{- if .Values.coordinators.ingestServiceType }}
{{- range $index := until (int .Values.coordinators.count) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-ingest-{{ $index }}
spec:
  type: {{ $.Values.coordinators.ingestServiceType }}
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-{{ $index }}
  ports:
    - {name: ingest, port: 7701}
{{- end }}
{{- end }}
