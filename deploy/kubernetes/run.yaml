apiVersion: v1
kind: ConfigMap
metadata:
  name: spareline
  labels:
    app.kubernetes.io/name: spareline
data:
  run.toml: |
    [run]
    name = "example"
    groups = 4
    hosts_per_group = 2
    hosts_per_domain = 1
    min_groups = 3
    parameters = 1_000_000
    checkpoint_every_steps = 50
    # store = "s3://bucket/example"

    [coordinators]
    spareline-coordinator-0 = "spareline-coordinator-0.spareline-coordinator:7400"
    spareline-coordinator-1 = "spareline-coordinator-1.spareline-coordinator:7400"
    spareline-coordinator-2 = "spareline-coordinator-2.spareline-coordinator:7400"
    spareline-coordinator-3 = "spareline-coordinator-3.spareline-coordinator:7400"
    spareline-coordinator-4 = "spareline-coordinator-4.spareline-coordinator:7400"
