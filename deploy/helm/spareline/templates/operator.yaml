{{- $it := list . "operator" }}
# Runs scripts/keeper.py, and is the place to give commands.
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "spareline.metadata" $it | nindent 2 }}
spec:
  selector:
    matchLabels: {{- include "spareline.labels" $it | nindent 6 }}
  template:
    metadata:
      labels: {{- include "spareline.labels" $it | nindent 8 }}
      annotations:
        spareline/scripts: {{ (.Files.Glob "scripts/*.py").AsConfig | sha256sum | quote }}
    spec:
      {{- include "spareline.pod" (dict "root" . "placement" .Values.coordinators) | nindent 6 }}
      terminationGracePeriodSeconds: 1
      serviceAccountName: {{ .Release.Name }}-operator
      containers:
        - name: operator
          image: {{ quote .Values.image }}
          command: [python3, /etc/spareline/scripts/keeper.py, {{ quote .Release.Namespace }}, {{ quote .Release.Name }}]
          # The keeper gives this command until it has succeeded once.
          args: [init]
          envFrom: {{ toJson .Values.envFrom }}
          env:
            - {name: SPARELINE_CONFIG, value: /etc/spareline/config/run.toml}
            - {name: SPARELINE_CREDENTIALS, value: /etc/spareline/credentials}
            {{- include "spareline.items" .Values.env | nindent 12 }}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
          securityContext: {{- include "spareline.confined" . | nindent 12 }}
          volumeMounts:
            - {name: config, mountPath: /etc/spareline/config, readOnly: true}
            - {name: credentials, mountPath: /etc/spareline/credentials, readOnly: true}
            - {name: scratch, mountPath: /tmp}
            {{- include "spareline.apiMounts" . | nindent 12 }}
            {{- include "spareline.items" .Values.volumeMounts | nindent 12 }}
      volumes:
        - {name: scratch, emptyDir: {}}
        - name: config
          configMap: {name: {{ .Release.Name }}-config}
        {{- include "spareline.apiVolumes" . | nindent 8 }}
        {{- include "spareline.volumes" $it | nindent 8 }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "spareline.metadata" $it | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{- include "spareline.metadata" $it | nindent 2 }}
rules:
  - apiGroups: [apps]
    resources: [statefulsets]
    resourceNames: [{{ .Release.Name }}-coordinator, {{ .Release.Name }}-host]
    verbs: [get, patch]
  - {apiGroups: [""], resources: [pods], verbs: [list, delete]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{- include "spareline.metadata" $it | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}-operator}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}-operator, namespace: {{ quote .Release.Namespace }}}
