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
    min_groups = 3
    checkpoint_every_steps = 50
    # Kubernetes restarts every pod that exits, so only `spareline resume` may undo `spareline stop`.
    new_hosts_resume = false
    # store = "s3://bucket/example"

    [coordinators]
    spareline-coordinator-0 = "spareline-coordinator-0.spareline-coordinator:7400"
    spareline-coordinator-1 = "spareline-coordinator-1.spareline-coordinator:7400"
    spareline-coordinator-2 = "spareline-coordinator-2.spareline-coordinator:7400"
    spareline-coordinator-3 = "spareline-coordinator-3.spareline-coordinator:7400"
    spareline-coordinator-4 = "spareline-coordinator-4.spareline-coordinator:7400"
