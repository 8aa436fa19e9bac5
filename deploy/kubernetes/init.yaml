# Begins the run. Kubernetes never runs a completed Job again, so coordinators that later lose their
# volumes wait for an operator and do not begin anew. Keep this Job for as long as the run lives: do
# not give it a ttlSecondsAfterFinished, and do not let a tool delete and recreate it.
apiVersion: batch/v1
kind: Job
metadata:
  name: spareline-init
  labels: &labels
    app.kubernetes.io/name: spareline
    app.kubernetes.io/component: init
spec:
  podFailurePolicy:
    rules:
      # Bad input, as when the store already has the run, would be refused again.
      - action: FailJob
        onExitCodes: {operator: In, values: [2]}
  template:
    metadata:
      labels: *labels
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: spareline:0.1.0
          args:
            - init
            - --config=/etc/spareline/config/run.toml
            - --credentials=/etc/spareline/credentials
            - --timeout-s=1800
          env:
            - {name: SPARELINE_LOG_FORMAT, value: json}
          resources:
            requests: {cpu: 50m, memory: 32Mi}
            limits: {memory: 128Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/spareline/config, readOnly: true}
            - {name: credentials, mountPath: /etc/spareline/credentials, readOnly: true}
      volumes:
        - name: config
          configMap: {name: spareline}
        - name: credentials
          secret:
            secretName: spareline-credentials
            defaultMode: 288 # 0440
            items:
              - {key: ca.pem, path: ca.pem}
              - {key: operator.pem, path: operator.pem}
