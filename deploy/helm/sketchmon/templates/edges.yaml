{{- if .Values.edges.enabled }}
{{- $required := dict "data_directory" "/var/lib/sketchmon" "join" (dict "token_file" "/etc/sketchmon/secrets/join-token.yaml") }}
{{- $capture := dict "capture" (dict "interface" .Values.edges.interface "direction" .Values.edges.direction) }}
{{- $config := merge $required $capture .Values.edges.settings | toYaml }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-edge
data:
  edge.yaml: |
    {{- $config | nindent 4 }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-edge
  labels:
    {{- include "sketchmon.labels" (list . "edge") | nindent 4 }}
spec:
  selector:
    matchLabels:
      {{- include "sketchmon.labels" (list . "edge") | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "sketchmon.labels" (list . "edge") | nindent 8 }}
      annotations:
        checksum/config: {{ sha256sum $config }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector: {{ toJson .Values.edges.nodeSelector }}
      tolerations: {{ toJson .Values.edges.tolerations }}
      # Kubernetes gives added capabilities only to root.
      securityContext: {runAsUser: 0, runAsGroup: 0}
      containers:
        - name: edge
          image: {{ include "sketchmon.image" . }}
          args: [edge, --config, /etc/sketchmon/config/edge.yaml, --runtime-directory, /run/sketchmon, --pin-directory, /run/pins]
          resources: {{ toJson .Values.edges.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [BPF, NET_ADMIN]}
          volumeMounts:
            - {name: config, mountPath: /etc/sketchmon/config, readOnly: true}
            - {name: secrets, mountPath: /etc/sketchmon/secrets, readOnly: true}
            - {name: data, mountPath: /var/lib/sketchmon}
            - {name: runtime, mountPath: /run/sketchmon}
            - {name: pins, mountPath: /run/pins}
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}-edge}
        - name: secrets
          secret: {secretName: {{ .Values.edges.joinTokenSecretName }}, defaultMode: 256}
        # These outlast the pod, so that its successor is the same edge and loses no epoch.
        - name: data
          hostPath: {path: /var/lib/sketchmon/{{ .Release.Namespace }}-{{ .Release.Name }}, type: DirectoryOrCreate}
        - name: runtime
          hostPath: {path: /run/sketchmon/{{ .Release.Namespace }}-{{ .Release.Name }}, type: DirectoryOrCreate}
        - name: pins
          hostPath: {path: /sys/fs/bpf/sketchmon-{{ .Release.Namespace }}-{{ .Release.Name }}, type: DirectoryOrCreate}
{{- end }}
