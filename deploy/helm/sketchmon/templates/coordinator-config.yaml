{{- $count := int .Values.coordinators.count }}
{{- $ingestAddresses := .Values.coordinators.ingestAddresses }}
{{- if ne (mod $count 2) 1 }}
{{- fail (printf "coordinators.count is %d, and must be odd" $count) }}
{{- end }}
{{- if and $ingestAddresses (ne (len $ingestAddresses) $count) }}
{{- fail (printf "coordinators.ingestAddresses has %d addresses for %d coordinators" (len $ingestAddresses) $count) }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels:
    {{- include "sketchmon.labels" (list . "coordinator") | nindent 4 }}
data:
  {{- range $index := until $count }}
  {{- $host := include "sketchmon.host" (list $ $index) }}
  {{ $.Release.Name }}-{{ $index }}.yaml: |
    name: {{ $.Release.Name }}-{{ $index }}
    shard: 0
    data_directory: /var/lib/sketchmon/data
    api: {listen: ":7700", advertise: "{{ $host }}:7700"}
    ingest: {listen: ":7701", advertise: "{{ if $ingestAddresses }}{{ index $ingestAddresses $index }}{{ else }}{{ $host }}:7701{{ end }}"}
    peer: {listen: ":7702", advertise: "{{ $host }}:7702"}
    peers:
      {{- range $peer := until $count }}
      - {{ include "sketchmon.host" (list $ $peer) }}:7702
      {{- end }}
    authority_file: /etc/sketchmon/secrets/authority.crt
    certificate_file: /etc/sketchmon/secrets/coordinator.crt
    key_file: /etc/sketchmon/secrets/coordinator.key
    read_token_file: /etc/sketchmon/secrets/read.token
    admin_token_file: /etc/sketchmon/secrets/admin.token
    {{- with $.Values.coordinators.settings }}
    {{- toYaml . | nindent 4 }}
    {{- end }}
  {{- end }}
