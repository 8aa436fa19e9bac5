# A dead run beside a live one pages nobody

Ids: 9c8-user-13. It was found by the independent test of being on call.

**How it showed.** Prometheus scraped two runs. All processes of one died, and no alert fired.

**Cause.** The rule took the maximum of `up`, which has no label for the run.

**Fix.** `SparelineRunGone` pages for a run that was scraped in the last hour and no longer is, unless it was last seen stopped.

**Tests.** The runs `dead` and `done` in `deploy/tests/alerts.yml`.

**Cost.** A run that ends and exits between two scrapes pages too, as a lone one always has.
