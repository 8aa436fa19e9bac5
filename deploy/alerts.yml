# Prometheus alert rules. Scrape /metrics on every coordinator, as the job `spareline`.
# Runs are told apart by their names, so give each its own.
# Only the leader reports on the run, so most rules take the maximum over the coordinators.
# A single failed host pages nobody: the run deals with it. docs/RUNBOOK.md has the remedies.
groups:
  - name: spareline
    rules:
      - alert: SparelineNoLeader
        expr: max by (run) (spareline_leader) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.run }} is paused: no coordinator has a majority"
          runbook: docs/RUNBOOK.md#no-majority

      - alert: SparelineCoordinatorsGone
        expr: max(up{job="spareline"}) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No coordinator can be scraped
          runbook: docs/RUNBOOK.md#no-majority

      # One run among several, or one whose targets have left the service discovery.
      - alert: SparelineRunGone
        expr: >
          max by (run) (last_over_time(spareline_leader{job="spareline"}[1h]))
          unless on (run) spareline_leader
          unless on (run) last_over_time((max by (run) (spareline_state{state="stopped"}))[1h:15s]) == 1
          unless on () max(up{job="spareline"}) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "no coordinator of {{ $labels.run }} can be scraped"
          runbook: docs/RUNBOOK.md#no-majority

      - alert: SparelineHalted
        expr: max by (run) (spareline_state{state="halted"}) == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.run }} has halted, and waits for an operator"
          runbook: docs/RUNBOOK.md#halted

      - alert: SparelineBelowQuorum
        expr: >
          max by (run) (spareline_state{state="paused"}) == 1
          unless on (run) max by (run) (spareline_awaits_data) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.run }} is paused: too few groups are ready"
          runbook: docs/RUNBOOK.md#below-quorum

      - alert: SparelineDataUnavailable
        expr: max by (run) (spareline_awaits_data) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.run }} cannot load its training data"
          runbook: docs/RUNBOOK.md#the-data-cannot-be-loaded

      - alert: SparelineStepStuck
        expr: >
          max by (run) (spareline_last_commit_age_seconds - spareline_evaluation_seconds
          - 10 * spareline_step_duration_seconds) > 60
          and on (run) max by (run) (spareline_state{state=~"training|reduced"}) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.run }} has groups at work, but commits nothing"
          runbook: docs/RUNBOOK.md#a-step-does-not-finish

      - alert: SparelineSlowStart
        expr: max by (run) (spareline_state{state=~"starting|restoring"}) == 1
        for: 20m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.run }} has been starting or restoring for 20 minutes"
          runbook: docs/RUNBOOK.md#restoring

      # The rules above each need one state to last.
      - alert: SparelineCrashLoop
        expr: >
          max by (run) (spareline_last_commit_age_seconds - spareline_evaluation_seconds) > 120
          and on (run) (
            spareline_restores_total - min_over_time(spareline_restores_total[10m]) >= 3
            or changes(spareline_state{state="paused"}[10m]) >= 6
          )
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.run }} recovers again and again, but commits nothing"
          runbook: docs/RUNBOOK.md#a-step-does-not-finish

      - alert: SparelineNoProgress
        expr: >
          max by (run) (spareline_committed_step) == min by (run) (min_over_time(spareline_committed_step[5m]))
          unless on (run) spareline_state{state=~"held|stopped"} == 1
          unless on (run) delta(spareline_evaluation_seconds[5m]) > 150
          unless on (run) ALERTS{alertstate="firing", severity="page", alertname!="SparelineNoProgress"}
        for: 25m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.run }} has committed nothing for half an hour"
          runbook: docs/RUNBOOK.md#a-step-does-not-finish

      - alert: SparelineSlotsVacant
        expr: >
          max by (run) (spareline_vacant_slots) > 0
          and on (run) max by (run) (spareline_state{state="reduced"}) == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.run }} has {{ $value }} slots that no spare can fill"
          runbook: docs/RUNBOOK.md#reduced

      - alert: SparelineReturnStuck
        expr: max by (run) (spareline_stuck_returns) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.run }} has {{ $value }} groups whose return does not advance"
          runbook: docs/RUNBOOK.md#a-group-does-not-come-back

      - alert: SparelineSparesUsedUp
        expr: >
          max by (run) (spareline_hosts{condition="spare"}) == 0
          and on (run) max by (run) (spareline_hosts{condition="down"}) > 0
          and on (run) max by (run) (spareline_state{state="training"}) == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.run }} has no spare left: the next fault costs it a group"
          runbook: docs/RUNBOOK.md#reduced

      - alert: SparelineGoodputLow
        expr: >
          sum by (run) (increase(spareline_lost_seconds_total[1h]))
          / sum by (run) (increase(spareline_watched_seconds_total[1h])) > 0.05
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.run }} lost {{ $value | humanizePercentage }} of the last hour"
          runbook: docs/RUNBOOK.md#reduced

      - alert: SparelineCheckpointOld
        expr: >
          max by (run, tier) (spareline_checkpoint_age_steps)
          > on (run) group_left 5 * (max by (run) (spareline_checkpoint_interval_steps) > 0)
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.run }}'s newest checkpoint in {{ $labels.tier }} is {{ $value }} steps old"
          runbook: docs/RUNBOOK.md#old-checkpoints

      - alert: SparelineSkipBudgetLow
        expr: max by (run) (spareline_skip_budget_ratio) > 0.5
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.run }} has used {{ $value | humanizePercentage }} of its budget for skipping batches"
          runbook: docs/RUNBOOK.md#skipped-batches

      - alert: SparelineWrongGradient
        expr: max by (run) (increase(spareline_wrong_gradients_total[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "a host of {{ $labels.run }} was caught computing wrongly"
          runbook: docs/RUNBOOK.md#wrong-gradients

      - alert: SparelineSumsNotStored
        expr: max by (run) (spareline_unstored_steps) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.run }} would have to compute {{ $value }} steps again after a blackout"
          runbook: docs/RUNBOOK.md#steps-without-a-stored-sum

      - alert: SparelineCoordinatorMissing
        expr: sum by (run) (spareline_coordinators{role=~"gated|unreachable"}) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.run }} goes on with {{ $value }} of its coordinators missing"
          runbook: docs/RUNBOOK.md#replacing-a-coordinator

      - alert: SparelineIdle
        expr: max by (run) (spareline_state{state=~"held|stopped"}) == 1
        for: 25m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.run }} has been held or stopped for 25 minutes"
          runbook: docs/RUNBOOK.md#what-a-restart-resumes

      - alert: SparelineWarning
        expr: max by (run) (spareline_warnings) > 0
        for: 25m
        labels: { severity: ticket }
        annotations:
          summary: "the status of {{ $labels.run }} has had a warning for 25 minutes"
          runbook: docs/RUNBOOK.md#runbook
