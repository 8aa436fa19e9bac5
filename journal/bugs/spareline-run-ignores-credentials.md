# `spareline run` ignores credentials

Ids: security-7.

**How it showed.** With `SPARELINE_CREDENTIALS` set, anybody on the machine could hold the run (`run-ignores-credentials`).

**Cause.** The command had no such flag, and removed the variable from its nodes.

**Fix.** It takes the flag, checks all three roles' files first, and uses them for its nodes and its own requests.

**Tests.** `test_a_run_on_one_machine_is_closed_to_strangers`.

**Cost.** With the variable set, the status page needs an operator's certificate.

**Attack.** The original case passes. Without the fix the test never gets a status, and waits in vain. `demo`, `drill` and `bench` still ignored the variable (security-a7), and now refuse it: `test_a_command_that_cannot_use_credentials_refuses_them`.
