apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels:
    {{- include "sketchmon.labels" (list . "coordinator") | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-peers
  replicas: {{ .Values.coordinators.count }}
  # No coordinator is ready without the others.
  podManagementPolicy: Parallel
  # An update waits until a restarted coordinator has caught up, and its edges have returned.
  minReadySeconds: 30
  selector:
    matchLabels:
      {{- include "sketchmon.labels" (list . "coordinator") | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "sketchmon.labels" (list . "coordinator") | nindent 8 }}
      annotations:
        checksum/config: {{ include (print $.Template.BasePath "/coordinator-config.yaml") . | sha256sum }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ .Values.coordinators.topologyKey }}
              labelSelector:
                matchLabels:
                  {{- include "sketchmon.labels" (list . "coordinator") | nindent 18 }}
      containers:
        - name: coordinator
          image: {{ include "sketchmon.image" . }}
          args: [coordinator, --wait-for-data, --config, /etc/sketchmon/config/$(POD_NAME).yaml]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: api, containerPort: 7700}
            - {name: ingest, containerPort: 7701}
            - {name: peer, containerPort: 7702}
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {{ toJson .Values.coordinators.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/sketchmon/config, readOnly: true}
            - {name: secrets, mountPath: /etc/sketchmon/secrets, readOnly: true}
            - {name: data, mountPath: /var/lib/sketchmon}
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}}
        - name: secrets
          secret: {secretName: {{ .Values.coordinators.secretName }}, defaultMode: 288}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.coordinators.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources: {requests: {storage: {{ .Values.coordinators.storageSize }}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "sketchmon.labels" (list . "coordinator") | nindent 6 }}
