{{- if .Values.monitoring.podMonitor }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ quote .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {{- include "spareline.labels" (list . "coordinator") | nindent 6 }}
  podMetricsEndpoints:
    - port: page
      scheme: https
      tlsConfig:
        # Certificates name a role, and no pod.
        serverName: localhost
        ca: {secret: {name: {{ quote .Values.credentials }}, key: ca.pem}}
        cert: {secret: {name: {{ quote .Values.credentials }}, key: monitor.pem}}
        keySecret: {name: {{ quote .Values.credentials }}, key: monitor.pem}
{{- end }}
{{- if .Values.monitoring.rules }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ quote .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
{{- /* A PodMonitor's job is named after it. */}}
{{- $job := printf `job="%s/%s"` .Release.Namespace .Release.Name }}
spec: {{- .Files.Get "alerts.yml" | replace `job="spareline"` $job | nindent 2 }}
{{- end }}
