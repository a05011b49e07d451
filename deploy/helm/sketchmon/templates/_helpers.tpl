{{- define "sketchmon.image" -}}
{{ required "set image to the one that you have pushed to your registry" .Values.image | quote }}
{{- end }}

{{/* Takes the root context and the component's name. */}}
{{- define "sketchmon.labels" -}}
app.kubernetes.io/name: sketchmon
app.kubernetes.io/instance: {{ (index . 0).Release.Name }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* Takes the root context and a coordinator's index. */}}
{{- define "sketchmon.host" -}}
{{- $root := index . 0 -}}
{{ $root.Release.Name }}-{{ index . 1 }}.{{ $root.Release.Name }}-peers.{{ $root.Release.Namespace }}.svc.{{ $root.Values.clusterDomain }}
{{- end }}
