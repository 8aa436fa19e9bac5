apiVersion: v1
kind: Service
metadata:
  name: spareline-coordinator
  labels: &labels
    app.kubernetes.io/name: spareline
    app.kubernetes.io/component: coordinator
spec:
  clusterIP: None
  # A coordinator becomes ready only after it has reached the others by these names.
  publishNotReadyAddresses: true
  selector: *labels
  ports:
    - {name: main, port: 7400}
    - {name: page, port: 8400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: spareline-coordinator
  labels: &labels
    app.kubernetes.io/name: spareline
    app.kubernetes.io/component: coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: *labels
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: spareline-coordinator
  labels: &labels
    app.kubernetes.io/name: spareline
    app.kubernetes.io/component: coordinator
spec:
  serviceName: spareline-coordinator
  # With five, the run goes on while one is down and another restarts. With three it would pause.
  replicas: 5
  # The first pod would never be ready alone.
  podManagementPolicy: Parallel
  selector:
    matchLabels: *labels
  template:
    metadata:
      labels: *labels
    spec:
      # As long as the hosts'. If they get SIGTERM too, a majority stays until they have saved.
      terminationGracePeriodSeconds: 300
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: *labels
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: coordinator
          image: spareline:0.1.0
          args:
            - coordinator
            - --config=/etc/spareline/config/run.toml
            - --credentials=/etc/spareline/credentials
            - --name=$(POD_NAME)
            # Below the volume's root, which may hold lost+found.
            - --dir=/var/lib/spareline/data
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:8400
            # On new volumes, to continue another run from its checkpoint, or to take only its weights:
            # - --from-store=s3://bucket/example
            # - --weights-only
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: SPARELINE_LOG_FORMAT, value: json}
          ports:
            - {name: main, containerPort: 7400}
            - {name: page, containerPort: 8400}
          # The page demands a client certificate, which an httpGet probe cannot give.
          livenessProbe:
            exec:
              command:
                - curl
                - -fsS
                - --cacert
                - /etc/spareline/credentials/ca.pem
                - --cert
                - /etc/spareline/credentials/coordinator.pem
                - https://localhost:8400/healthz
            timeoutSeconds: 5
            failureThreshold: 6
          # Ready means that it votes, so a rolling update never takes a second one down early.
          readinessProbe:
            exec:
              command:
                - curl
                - -fsS
                - --cacert
                - /etc/spareline/credentials/ca.pem
                - --cert
                - /etc/spareline/credentials/coordinator.pem
                - https://localhost:8400/readyz
            timeoutSeconds: 5
            periodSeconds: 5
          resources:
            # No CPU limit: every step waits for the leader, throttled or not.
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/spareline/config, readOnly: true}
            - {name: credentials, mountPath: /etc/spareline/credentials, readOnly: true}
            - {name: data, mountPath: /var/lib/spareline}
      volumes:
        - name: config
          configMap: {name: spareline}
        - name: credentials
          secret:
            secretName: spareline-credentials
            defaultMode: 288 # 0440
            # Only this role's key reaches the pod.
            items:
              - {key: ca.pem, path: ca.pem}
              - {key: coordinator.pem, path: coordinator.pem}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
