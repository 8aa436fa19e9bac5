# A session token expires, and no checkpoint reaches the store

Ids: 9c8-K53. It was a known issue.

**Cause.** Keys came only from the environment or a role, and nothing can change a running process's environment.

**Fix.** The file that `AWS_SHARED_CREDENTIALS_FILE` names is read for each request. The last keys serve while it is being rewritten. Keys in the environment still come first, and still expire.

**Tests.** `keys_that_are_renewed_in_their_file_reach_an_open_client`.

**Cost.** A process that has that variable and an instance's role now uses the file, as AWS's tools do.

**A file that came late** was never read, because a client that found no keys at its start took the role for good. The role now serves only until the file has keys. The same test covers that.
