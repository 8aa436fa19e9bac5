{{- if not (regexMatch "^[a-z][a-z0-9-]{0,39}$" .Release.Name) }}
{{- fail "the release's name must begin with a letter, and have at most 40 letters, digits and dashes" }}
{{- end }}
{{- if hasKey .Values.run "new_hosts_resume" }}
{{- fail "run.new_hosts_resume cannot be set: a pod that restarts would undo `spareline stop`" }}
{{- end }}
{{- if gt (int .Values.run.min_groups) (int .Values.run.groups) }}
{{- fail (printf "run.min_groups is %v, but run.groups is only %v" .Values.run.min_groups .Values.run.groups) }}
{{- end }}
{{- with .Values.from }}
{{- if and (not .store) (or .run .weightsOnly (not (kindIs "invalid" .step))) }}
{{- fail "from.run, from.step and from.weightsOnly need from.store" }}
{{- end }}
{{- end }}
{{- with lookup "v1" "Secret" .Release.Namespace .Values.credentials }}
{{- if not (or .immutable $.Values.rotateInPlace) }}
{{- fail (printf "the Secret %s must be immutable, since new keys would pause the run: kubectl patch secret %s -p '{\"immutable\": true}'" .metadata.name .metadata.name) }}
{{- end }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata: {{- include "spareline.metadata" (list . "config") | nindent 2 }}
data:
  run.toml: | {{- include "spareline.config" . | nindent 4 }}
---
apiVersion: v1
kind: ConfigMap
metadata: {{- include "spareline.metadata" (list . "scripts") | nindent 2 }}
data: {{- (.Files.Glob "scripts/*.py").AsConfig | nindent 2 }}
