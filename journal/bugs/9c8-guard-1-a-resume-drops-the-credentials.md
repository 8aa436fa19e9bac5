# A resume without `--credentials` drops them

Ids: 9c8-guard-1. Found by the independent test of the guards.

**How it showed.** `spareline run` resumed a folder with all its settings but the credentials, said nothing, and obeyed another user.

**Cause.** Nothing recorded that the run had credentials.

**Fix.** A coordinator that serves with credentials marks its folder, and refuses to start there without any. That covers a restart by hand too.

**Rejected.** Using the same credentials again. They may have moved, and the operator's commands would fail without a word about why.

**Test.** `test_a_run_on_one_machine_is_closed_to_strangers`.

**Cost.** None. The folder of an earlier version gets its mark at its next start with credentials.
