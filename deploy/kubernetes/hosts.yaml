# A node drain takes one host at a time, so that each finds a spare to hand over to.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: spareline-host
  labels: &labels
    app.kubernetes.io/name: spareline
    app.kubernetes.io/component: host
spec:
  maxUnavailable: 1
  selector:
    matchLabels: *labels
---
# A StatefulSet, so that a host that comes back has its name and finds its checkpoint shards.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: spareline-host
  labels: &labels
    app.kubernetes.io/name: spareline
    app.kubernetes.io/component: host
spec:
  # Hosts reach each other by IP address, so this service need not exist.
  serviceName: spareline-host
  # The run's four slots, and two spares.
  replicas: 6
  podManagementPolicy: Parallel
  selector:
    matchLabels: *labels
  template:
    metadata:
      labels: *labels
    spec:
      # On SIGTERM a host trains on until a spare has its state. Allow for a whole resync.
      terminationGracePeriodSeconds: 300
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: *labels
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        # For GPUs, ask for all of a node's under `resources`, and give their number as --hosts.
        - name: host
          image: spareline:0.1.0
          args: [launch, --hosts=1, --show-stderr, /opt/spareline/examples/gpt.py, --steps=100000]
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: SPARELINE_MACHINE
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: SPARELINE_DOMAIN
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: SPARELINE_COORDINATORS
              value: "spareline-coordinator-0.spareline-coordinator:7400,\
                spareline-coordinator-1.spareline-coordinator:7400,\
                spareline-coordinator-2.spareline-coordinator:7400,\
                spareline-coordinator-3.spareline-coordinator:7400,\
                spareline-coordinator-4.spareline-coordinator:7400"
            - {name: SPARELINE_LISTEN, value: "$(POD_IP):7401"}
            - {name: SPARELINE_CREDENTIALS, value: /etc/spareline/credentials}
            # Credentials do not protect torch.distributed. The NetworkPolicy below does.
            - {name: SPARELINE_TRUSTED_NETWORK, value: "true"}
            - {name: SPARELINE_DIR, value: /var/lib/spareline/data}
          ports:
            - {name: peers, containerPort: 7401}
          # No liveness probe: the leader notices a hang far sooner, and works around it.
          readinessProbe:
            tcpSocket: {port: peers}
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/spareline/credentials, readOnly: true}
            - {name: data, mountPath: /var/lib/spareline}
            - {name: scratch, mountPath: /tmp}
            # A DataLoader's workers pass their batches through shared memory.
            - {name: shared-memory, mountPath: /dev/shm}
      volumes:
        - {name: scratch, emptyDir: {}}
        - {name: shared-memory, emptyDir: {medium: Memory}}
        - name: credentials
          secret:
            secretName: spareline-credentials
            defaultMode: 288 # 0440
            # Only this role's key reaches the pod.
            items:
              - {key: ca.pem, path: ca.pem}
              - {key: host.pem, path: host.pem}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
---
# Only hosts reach each other's torch.distributed ports. The cluster's network plugin must enforce this.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: spareline-host
  labels: &labels
    app.kubernetes.io/name: spareline
    app.kubernetes.io/component: host
spec:
  podSelector:
    matchLabels: *labels
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels: *labels
    # These ports demand credentials, and operators read checkpoints through them.
    - ports:
        - {protocol: TCP, port: 7401, endPort: 7464}
