# An export has the old run

**Found by** the independent test of the operator's tools.

**How it showed.** After a recovery under a new `--run-name`, an export by the old file had the lost run's weights once the coordinators had ended.

**Cause.** The fallback to the store chose by the file's name, and never read the ID that `init` records.

**Fix.** It chooses by that ID, as the live commands do. The name counts only without an ID, or with `--run`.

**Test.** `a_file_means_the_run_that_it_has_begun_even_if_only_the_store_answers` in `crates/cli/tests/by_hand/runbook.rs`.

**Cost and limits.** The store is still the file's, even if the coordinators were given another by `--store`.
