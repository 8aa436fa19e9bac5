# Workers that restart in an outage of the data end the job

Id: 9c8-review-1. Found by the independent review of the design.

**How it showed.** Each new process failed in its warm-up, and after a minute the launcher exited 1.

**Cause.** The launcher excused that only while the status had `awaits_data`, which needs live workers.

**Fix.** The launcher remembers an outage until a step commits, and goes on restarting while the run is paused or restoring. It also learns of one if a host that has warmed up before cannot load its first batch.

**Test.** `test_a_job_outlasts_an_outage_in_which_all_workers_restart` in `test_outages.py`.

**Cost.** A paused job whose loading an edit has broken now waits for the repair.

**Still open.** A launcher that itself starts in the outage gives up. Without workers the status says "paused", and does not name the data.
