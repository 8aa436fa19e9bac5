# A store's password shows in the status

Ids: security-12.

**How it showed.** A password in `AWS_ENDPOINT_URL` or in `store` appeared in the status and the logs (`password-in-status`).

**Cause.** Errors quote the URL.

**Fix.** An endpoint loses its user and password, which signed requests never used. A `store` that holds them is refused, in words that do not quote it.

**Tests.** `no_error_can_quote_a_password`.

**Cost.** None.

**Attack.** The original case passes, and the test fails without the fix. Nothing else was tried.
