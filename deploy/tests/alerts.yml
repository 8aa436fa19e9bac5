# For `promtool test rules`: what pages somebody, and what must not.
rule_files: [../alerts.yml]

tests:
  - name: a fault that the run deals with, and a new leader, wake nobody
    interval: 1m
    input_series:
      - {series: 'up{job="spareline",instance="c0"}', values: 1x9 0x4 1x45}
      - {series: 'up{job="spareline",instance="c1"}', values: 1x60}
      - {series: 'spareline_leader{run="gpt",instance="c0"}', values: 1x9 stale _x3 0x45}
      - {series: 'spareline_leader{run="gpt",instance="c1"}', values: 0x9 1x50}
      - {series: 'spareline_state{run="gpt",instance="c1",state="reduced"}', values: _x10 0x9 1x4 0x35}
      - {series: 'spareline_vacant_slots{run="gpt",instance="c1"}', values: _x10 0x9 1x4 0x35}
      - {series: 'spareline_coordinators{run="gpt",instance="c1",role="unreachable"}', values: _x10 1x4 0x45}
      - {series: 'spareline_watched_seconds_total{run="gpt",instance="c0"}', values: 0+60x9 stale}
      - {series: 'spareline_watched_seconds_total{run="gpt",instance="c1"}', values: _x10 600+60x50}
      - {series: 'spareline_lost_seconds_total{run="gpt",instance="c0"}', values: 0x9 stale}
      - {series: 'spareline_lost_seconds_total{run="gpt",instance="c1"}', values: _x10 2x9 9x40}
      # Saves are on request only.
      - {series: 'spareline_checkpoint_interval_steps{run="gpt",instance="c1"}', values: _x10 0x50}
      - {series: 'spareline_checkpoint_age_steps{run="gpt",instance="c1",tier="disks"}', values: _x10 120+12x50}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 1h, exp_samples: []}

  - name: each kind of trouble raises its own alert, and no other
    interval: 1m
    input_series:
      - {series: 'up{job="spareline"}', values: 0x30}
      - {series: 'spareline_leader{run="split"}', values: 0x30}
      - {series: 'spareline_state{run="nan",state="halted"}', values: 1x30}
      - {series: 'spareline_state{run="few",state="paused"}', values: 1x30}
      - {series: 'spareline_last_commit_age_seconds{run="few"}', values: 0+60x30}
      - {series: 'spareline_step_duration_seconds{run="few"}', values: 5x30}
      - {series: 'spareline_vacant_slots{run="few"}', values: 64x30}
      - {series: 'spareline_state{run="unfed",state="paused"}', values: 1x30}
      - {series: 'spareline_awaits_data{run="unfed"}', values: 1x30}
      - {series: 'spareline_state{run="hung",state="training"}', values: 1x30}
      - {series: 'spareline_last_commit_age_seconds{run="hung"}', values: 0+60x30}
      - {series: 'spareline_evaluation_seconds{run="hung"}', values: 0x30}
      - {series: 'spareline_step_duration_seconds{run="hung"}', values: 5x30}
      - {series: 'spareline_state{run="loading",state="restoring"}', values: 1x30}
      - {series: 'spareline_state{run="dry",state="reduced"}', values: 1x30}
      - {series: 'spareline_vacant_slots{run="dry"}', values: 2x30}
      - {series: 'spareline_stuck_returns{run="outrun"}', values: 1x30}
      - {series: 'spareline_state{run="bare",state="training"}', values: 1x30}
      - {series: 'spareline_hosts{run="bare",condition="spare"}', values: 0x30}
      - {series: 'spareline_hosts{run="bare",condition="down"}', values: 3x30}
      - {series: 'spareline_watched_seconds_total{run="lossy"}', values: 0+60x30}
      - {series: 'spareline_lost_seconds_total{run="lossy"}', values: 0+6x30}
      - {series: 'spareline_checkpoint_interval_steps{run="unsaved"}', values: 10x30}
      - {series: 'spareline_checkpoint_age_steps{run="unsaved",tier="disks"}', values: 8x30}
      - {series: 'spareline_checkpoint_age_steps{run="unsaved",tier="store"}', values: 0+12x30}
      - {series: 'spareline_coordinators{run="two",role="gated"}', values: 1x30}
      - {series: 'spareline_state{run="forgotten",state="held"}', values: 1x30}
      - {series: 'spareline_warnings{run="uneasy"}', values: 2x30}
    promql_expr_test:
      - expr: count by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="SparelineCoordinatorsGone"}', value: 1}
          - {labels: '{alertname="SparelineNoLeader",run="split"}', value: 1}
          - {labels: '{alertname="SparelineHalted",run="nan"}', value: 1}
          - {labels: '{alertname="SparelineBelowQuorum",run="few"}', value: 1}
          - {labels: '{alertname="SparelineDataUnavailable",run="unfed"}', value: 1}
          - {labels: '{alertname="SparelineStepStuck",run="hung"}', value: 1}
          - {labels: '{alertname="SparelineSlowStart",run="loading"}', value: 1}
          - {labels: '{alertname="SparelineSlotsVacant",run="dry"}', value: 1}
          - {labels: '{alertname="SparelineReturnStuck",run="outrun"}', value: 1}
          - {labels: '{alertname="SparelineSparesUsedUp",run="bare"}', value: 1}
          - {labels: '{alertname="SparelineGoodputLow",run="lossy"}', value: 1}
          - {labels: '{alertname="SparelineCheckpointOld",run="unsaved"}', value: 1}
          - {labels: '{alertname="SparelineCoordinatorMissing",run="two"}', value: 1}
          - {labels: '{alertname="SparelineIdle",run="forgotten"}', value: 1}
          - {labels: '{alertname="SparelineWarning",run="uneasy"}', value: 1}

  - name: a run that commits nothing pages in whatever states it is, unless it evaluates or has stopped
    interval: 1m
    input_series:
      - {series: 'up{job="spareline"}', values: 1x30}
      - {series: 'spareline_leader{job="spareline",run="dead"}', values: 1x5 stale}
      - {series: 'spareline_leader{job="spareline",run="done"}', values: 1x5 stale}
      - {series: 'spareline_state{run="done",state="stopped"}', values: 0x4 1 stale}
      - {series: 'spareline_committed_step{run="crashing"}', values: 7x30}
      - {series: 'spareline_last_commit_age_seconds{run="crashing"}', values: 0+60x30}
      - {series: 'spareline_evaluation_seconds{run="crashing"}', values: 0x30}
      - {series: 'spareline_restores_total{run="crashing"}', values: 0+15x30}
      - {series: 'spareline_committed_step{run="slowly crashing"}', values: 7x30}
      - {series: 'spareline_state{run="slowly crashing",state="restoring"}', values: 1x13 0 1x15}
      - {series: 'spareline_state{run="evaluating",state="training"}', values: 1x30}
      - {series: 'spareline_committed_step{run="evaluating"}', values: 7x30}
      - {series: 'spareline_last_commit_age_seconds{run="evaluating"}', values: 0+60x30}
      - {series: 'spareline_evaluation_seconds{run="evaluating"}', values: 0+60x30}
      - {series: 'spareline_step_duration_seconds{run="evaluating"}', values: 5x30}
    promql_expr_test:
      - expr: count by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="SparelineCrashLoop",run="crashing"}', value: 1}
      - expr: count by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="SparelineRunGone",run="dead"}', value: 1}
          - {labels: '{alertname="SparelineCrashLoop",run="crashing"}', value: 1}
          - {labels: '{alertname="SparelineNoProgress",run="slowly crashing"}', value: 1}
