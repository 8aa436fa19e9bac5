{{- $it := list . "host" }}
{{- $values := .Values.hosts }}
{{- $labels := compact (prepend ($values.zoneLabels | default list) $values.domainLabel) }}
{{- $perPod := max 1 $values.gpus }}
{{- $slots := mul .Values.run.groups (.Values.run.hosts_per_group | default 1) }}
{{- $podsWithSlots := div (add $slots $perPod -1) $perPod }}
{{- $devices := deepCopy $values.rdma }}
{{- if $values.gpus }}
{{- $_ := set $devices $values.gpuResource $values.gpus }}
{{- end }}
# Node drains may use up the spares. With `maxUnavailable: 1`, a dead node would block them all.
# A run without spares gives up one pod at a time.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "spareline.metadata" $it | nindent 2 }}
spec:
  minAvailable: {{ sub $values.replicas 1 | min $podsWithSlots | max 0 }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "spareline.labels" $it | nindent 6 }}
---
# A StatefulSet, so that a host that comes back has its name and finds its checkpoint shards.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "spareline.metadata" $it | nindent 2 }}
  # The keeper alone sets `replicas`, from these.
  annotations:
    spareline/replicas: {{ int $values.replicas | quote }}
    spareline/revision: {{ quote .Release.Revision }}
spec:
  # Hosts reach each other by IP address, so this service need not exist.
  serviceName: {{ .Release.Name }}-host
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "spareline.labels" $it | nindent 6 }}
  template:
    metadata:
      labels: {{- include "spareline.labels" $it | nindent 8 }}
      annotations: {{ toJson $values.podAnnotations }}
    spec:
      {{- include "spareline.pod" (dict "root" . "placement" $values) | nindent 6 }}
      # On SIGTERM a host trains on until a spare has its state.
      terminationGracePeriodSeconds: {{ int .Values.terminationGracePeriodSeconds }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "spareline.labels" $it | nindent 14 }}
      {{- with $labels }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  {{- range . }}
                  - {key: {{ quote . }}, operator: Exists}
                  {{- end }}
      serviceAccountName: {{ $.Release.Name }}-host
      # A pod can learn its node's labels only from the API.
      initContainers:
        - name: labels
          image: {{ quote $.Values.image }}
          command:
            - python3
            - /etc/spareline/scripts/labels.py
            - $(NODE)
            - /tmp/labels
            {{- with $values.domainLabel }}
            - {{ print "SPARELINE_DOMAIN=" . | quote }}
            {{- end }}
            {{- with $values.zoneLabels }}
            - {{ print "SPARELINE_ZONE=" (join "," .) | quote }}
            {{- end }}
          env:
            - name: NODE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          resources: {{ toJson $values.resources }}
          securityContext: {{- include "spareline.confined" . | nindent 12 }}
          volumeMounts:
            - {name: scratch, mountPath: /tmp}
            {{- include "spareline.apiMounts" . | nindent 12 }}
      {{- end }}
      containers:
        - name: host
          image: {{ quote .Values.image }}
          {{- if $labels }}
          command: [sh, -c, '. /tmp/labels && exec spareline "$@"', sh]
          {{- end }}
          args: {{ concat (list "launch" (print "--hosts=" $perPod) "--show-stderr") $values.script | toJson }}
          envFrom: {{ toJson .Values.envFrom }}
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            # A cordon stays with the node, and a host's name with the pod's volume.
            - name: SPARELINE_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: SPARELINE_NAME_PREFIX
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: SPARELINE_DOMAIN
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - {name: SPARELINE_COORDINATORS, value: {{ include "spareline.addresses" . | quote }}}
            - {name: SPARELINE_LISTEN, value: "$(POD_IP):7401"}
            - {name: SPARELINE_CREDENTIALS, value: /etc/spareline/credentials}
            # Credentials do not protect torch.distributed. The NetworkPolicy below does.
            - {name: SPARELINE_TRUSTED_NETWORK, value: "true"}
            - {name: SPARELINE_DIR, value: /var/lib/spareline/data}
            {{- include "spareline.items" .Values.env | nindent 12 }}
          ports:
            - {name: peers, containerPort: 7401}
          # No liveness probe: the leader notices a hang far sooner, and works around it.
          readinessProbe:
            tcpSocket: {port: peers}
          resources: {{ merge (dict "limits" $devices) $values.resources | toJson }}
          securityContext:
            {{- include "spareline.confined" . | nindent 12 }}
            {{- if $values.rdma }}
              add: [IPC_LOCK]
            {{- end }}
          volumeMounts:
            - {name: credentials, mountPath: /etc/spareline/credentials, readOnly: true}
            - {name: data, mountPath: /var/lib/spareline}
            - {name: scratch, mountPath: /tmp}
            # A DataLoader's workers pass their batches through shared memory.
            - {name: shared-memory, mountPath: /dev/shm}
            {{- include "spareline.items" .Values.volumeMounts | nindent 12 }}
      volumes:
        - {name: scratch, emptyDir: {}}
        - {name: shared-memory, emptyDir: {medium: Memory}}
        {{- include "spareline.volumes" $it | nindent 8 }}
        {{- if $labels }}
        {{- include "spareline.apiVolumes" . | nindent 8 }}
        {{- end }}
  volumeClaimTemplates: {{- include "spareline.claims" $values.storage | nindent 4 }}
---
# Only this run's hosts reach their torch.distributed ports. The cluster's network plugin must enforce this.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {{- include "spareline.metadata" $it | nindent 2 }}
spec:
  podSelector:
    matchLabels: {{- include "spareline.labels" $it | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels: {{- include "spareline.labels" $it | nindent 14 }}
    # These ports demand credentials, and operators read checkpoints through them.
    - ports:
        - {protocol: TCP, port: 7401, endPort: 7464}
{{- if $labels }}
{{- $role := printf "spareline:%s:%s" .Release.Namespace .Release.Name }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "spareline.metadata" $it | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ quote $role }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ quote $role }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ quote $role }}}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}-host, namespace: {{ quote .Release.Namespace }}}
{{- end }}
