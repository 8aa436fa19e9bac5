# One release is one run. docs/DEPLOYMENT.md explains how to begin, stop and upgrade it.

image: spareline:0.1.0
imagePullSecrets: []
priorityClassName: ""

# An immutable Secret with the files of `spareline credentials`. Each pod gets only its role's key.
credentials: spareline-credentials-1
# Accept a mutable Secret, so that `spareline credentials --rotate` needs no restarts. It is off,
# because any other change of that Secret locks the pods out. See journal/rotating-credentials.md.
rotateInPlace: false

# The [run] table of docs/CONFIGURATION.md. `name` is the release's name unless you give one.
run:
  groups: 4
  min_groups: 3
  checkpoint_every_steps: 50
  # store: s3://bucket/example

# On new volumes, to continue another run from its checkpoint, or to take only its weights.
from:
  store: ""
  run: ""
  step: null
  weightsOnly: false

# For coordinators and hosts alike. It must cover a resync, and also one step and one upload.
terminationGracePeriodSeconds: 300
# How long a node may be unreachable before its pods are evicted.
deadNodeSeconds: 60

# For every pod, such as the store's keys, or a shared folder that is the store.
env: []
envFrom: []
volumes: []
volumeMounts: []

coordinators:
  # With five, the run goes on while one is down and another restarts. With three it would pause.
  # The number cannot change during a run.
  replicas: 5
  # No CPU limit: every step waits for the leader, throttled or not.
  resources:
    requests: {cpu: "1", memory: 1Gi}
    limits: {memory: 2Gi}
  storage: {size: 10Gi, className: ""}
  nodeSelector: {}
  tolerations: []

hosts:
  # Pods: those that the run's slots need, and the spares. 0 saves and stops the run.
  replicas: 6
  # The script in the image, and its arguments.
  script: [/opt/spareline/examples/gpt.py, --steps=100000]
  # GPUs for each pod, with one host on each. With 0, a pod has one host, on CPUs.
  gpus: 0
  gpuResource: nvidia.com/gpu
  # The RDMA devices for each pod, such as {rdma/hca: 1}. They come with IPC_LOCK.
  rdma: {}
  # The node label that names a failure domain, such as a rack. Without it each node is a domain.
  domainLabel: ""
  # The node labels that name a zone, from the outside in, such as a site and then a pod.
  zoneLabels: []
  resources:
    requests: {cpu: "1", memory: 1Gi}
    limits: {memory: 4Gi}
  storage: {size: 10Gi, className: ""}
  nodeSelector: {}
  tolerations: []
  # Such as those that attach a second network.
  podAnnotations: {}

# Both need the Prometheus Operator.
monitoring:
  podMonitor: false
  rules: false
  # The labels by which your Prometheus selects them.
  labels: {}
