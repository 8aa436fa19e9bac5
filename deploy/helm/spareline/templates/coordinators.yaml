{{- $it := list . "coordinator" }}
{{- $values := .Values.coordinators }}
apiVersion: v1
kind: Service
metadata: {{- include "spareline.metadata" $it | nindent 2 }}
spec:
  clusterIP: None
  # A coordinator becomes ready only after it has reached the others by these names.
  publishNotReadyAddresses: true
  selector: {{- include "spareline.labels" $it | nindent 4 }}
  ports:
    - {name: main, port: 7400}
    - {name: page, port: 8400}
---
# Node drains leave a majority. With `maxUnavailable: 1`, a dead node would block them all.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "spareline.metadata" $it | nindent 2 }}
spec:
  minAvailable: {{ div $values.replicas 2 | add1 }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "spareline.labels" $it | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "spareline.metadata" $it | nindent 2 }}
spec:
  serviceName: {{ .Release.Name }}-coordinator
  replicas: {{ int $values.replicas }}
  # The first pod would never be ready alone.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "spareline.labels" $it | nindent 6 }}
  template:
    metadata:
      labels: {{- include "spareline.labels" $it | nindent 8 }}
      annotations:
        spareline/config: {{ include "spareline.config" . | sha256sum | quote }}
    spec:
      {{- include "spareline.pod" (dict "root" . "placement" $values) | nindent 6 }}
      # As long as the hosts'. If they get SIGTERM too, a majority stays until they have saved.
      terminationGracePeriodSeconds: {{ int .Values.terminationGracePeriodSeconds }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "spareline.labels" $it | nindent 18 }}
          {{- with compact (prepend (.Values.hosts.zoneLabels | default list) .Values.hosts.domainLabel) }}
          preferredDuringSchedulingIgnoredDuringExecution:
            {{- range . }}
            - weight: 100
              podAffinityTerm:
                topologyKey: {{ quote . }}
                labelSelector:
                  matchLabels: {{- include "spareline.labels" $it | nindent 20 }}
            {{- end }}
          {{- end }}
      containers:
        - name: coordinator
          image: {{ quote .Values.image }}
          args:
            - coordinator
            - --config=/etc/spareline/config/run.toml
            - --credentials=/etc/spareline/credentials
            - --name=$(POD_NAME)
            # Below the volume's root, which may hold lost+found.
            - --dir=/var/lib/spareline/data
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:8400
            {{- with .Values.from.store }}
            - {{ print "--from-store=" . | quote }}
            {{- end }}
            {{- with .Values.from.run }}
            - {{ print "--from-run=" . | quote }}
            {{- end }}
            {{- if not (kindIs "invalid" .Values.from.step) }}
            - --from-step={{ int .Values.from.step }}
            {{- end }}
            {{- if .Values.from.weightsOnly }}
            - --weights-only
            {{- end }}
          envFrom: {{ toJson .Values.envFrom }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: SPARELINE_LOG_FORMAT, value: json}
            {{- include "spareline.items" .Values.env | nindent 12 }}
          ports:
            - {name: main, containerPort: 7400}
            - {name: page, containerPort: 8400}
          # The page demands a client certificate, which an httpGet probe cannot give.
          {{- $curl := "curl, -fsS, --cacert, /etc/spareline/credentials/ca.pem, --cert, /etc/spareline/credentials/coordinator.pem" }}
          livenessProbe:
            exec:
              command: [{{ $curl }}, "https://localhost:8400/healthz"]
            timeoutSeconds: 5
            failureThreshold: 6
          # Ready means that it votes, so a rolling update never takes a second one down early.
          readinessProbe:
            exec:
              command: [{{ $curl }}, "https://localhost:8400/readyz"]
            timeoutSeconds: 5
            periodSeconds: 5
          resources: {{ toJson $values.resources }}
          securityContext: {{- include "spareline.confined" . | nindent 12 }}
          volumeMounts:
            - {name: config, mountPath: /etc/spareline/config, readOnly: true}
            - {name: credentials, mountPath: /etc/spareline/credentials, readOnly: true}
            - {name: data, mountPath: /var/lib/spareline}
            {{- include "spareline.items" .Values.volumeMounts | nindent 12 }}
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}-config}
        {{- include "spareline.volumes" $it | nindent 8 }}
  volumeClaimTemplates: {{- include "spareline.claims" $values.storage | nindent 4 }}
