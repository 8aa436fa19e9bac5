# A resumed run forgets its spares, and rolls back

Ids: 9c8-operator-5. Found by the second independent test of the operator's tools.

**How it showed.** Spares had taken both slots when the job was killed. `spareline run` without `--spares` never started them, and rolled back steps whose gradients were in their folders.

**Cause.** The folder recorded every flag of the run's shape but that one.

**Fix.** It records that too. And if a replay cannot go on exactly, the launcher starts every absent worker that has a folder there, whatever the flags say. Surplus workers are drained once the run trains.

**Tests.** `a_job_has_the_spares_of_the_one_before`. The second rule has no test.

**Cost.** A resumed run that is to have no spares needs `--spares 0`.
