{{/* Those that take a list get the root and a component: coordinator, host or operator. */}}

{{- define "spareline.labels" -}}
app.kubernetes.io/name: spareline
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "spareline.metadata" -}}
name: {{ (first .).Release.Name }}-{{ last . }}
labels: {{- include "spareline.labels" . | nindent 2 }}
{{- end }}

{{- define "spareline.addresses" -}}
{{- range until (int .Values.coordinators.replicas) -}}
{{ if . }},{{ end }}{{ $.Release.Name }}-coordinator-{{ . }}.{{ $.Release.Name }}-coordinator:7400
{{- end }}
{{- end }}

{{/* Not toToml, which writes whole numbers as 4.0. */}}
{{- define "spareline.config" -}}
[run]
{{- $timeouts := dict "notice_s" (int .Values.terminationGracePeriodSeconds) }}
{{- range $key, $value := merge (deepCopy .Values.run) (dict "name" .Release.Name "timeouts" $timeouts) }}
{{- if kindIs "map" $value }}
{{- range $inner, $it := $value }}
{{ $key }}.{{ $inner }} = {{ toJson $it }}
{{- end }}
{{- else }}
{{ $key }} = {{ toJson $value }}
{{- end }}
{{- end }}
# Kubernetes restarts every pod that exits, so only `spareline resume` may undo `spareline stop`.
new_hosts_resume = false

[coordinators]
{{- range splitList "," (include "spareline.addresses" .) }}
{{ splitList "." . | first }} = {{ quote . }}
{{- end }}
{{- end }}

{{/* What every pod has. `placement` is the values of the coordinators or of the hosts. */}}
{{- define "spareline.pod" -}}
{{- $values := .root.Values -}}
enableServiceLinks: false
automountServiceAccountToken: false
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
priorityClassName: {{ quote $values.priorityClassName }}
nodeSelector: {{ toJson .placement.nodeSelector }}
tolerations:
  {{- range list "unreachable" "not-ready" }}
  - key: node.kubernetes.io/{{ . }}
    operator: Exists
    effect: NoExecute
    tolerationSeconds: {{ int $values.deadNodeSeconds }}
  {{- end }}
  {{- range .placement.tolerations }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{- define "spareline.confined" -}}
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities:
  drop: [ALL]
{{- end }}

{{- define "spareline.items" -}}
{{- range . }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{- define "spareline.volumes" -}}
- name: credentials
  secret:
    secretName: {{ (first .).Values.credentials | quote }}
    defaultMode: 288 # 0440
    # Only this role's key reaches the pod.
    items:
      - {key: ca.pem, path: ca.pem}
      - {key: {{ last . }}.pem, path: {{ last . }}.pem}
{{- include "spareline.items" (first .).Values.volumes }}
{{- end }}

{{/* The way to the Kubernetes API, only for the containers that mount it. */}}
{{- define "spareline.apiVolumes" -}}
- name: scripts
  configMap: {name: {{ .Release.Name }}-scripts}
- name: api
  projected:
    sources:
      - serviceAccountToken: {path: token}
      - configMap: {name: kube-root-ca.crt}
{{- end }}

{{- define "spareline.apiMounts" -}}
- {name: scripts, mountPath: /etc/spareline/scripts, readOnly: true}
- {name: api, mountPath: /etc/spareline/api, readOnly: true}
{{- end }}

{{- define "spareline.claims" -}}
- metadata:
    name: data
  spec:
    accessModes: [ReadWriteOnce]
    {{- with .className }}
    storageClassName: {{ quote . }}
    {{- end }}
    resources:
      requests: {storage: {{ quote .size }}}
{{- end }}
