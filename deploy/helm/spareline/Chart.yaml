apiVersion: v2
name: spareline
description: One training run that outlives faults, with its coordinators and hosts
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.27.0-0"
