# An early process group listens on every interface

Ids: 9c8-K38. A known issue, staged by the independent test of the guards.

**How it showed.** Under `python -I`, the store of a group that was made before `import spareline` listened on all interfaces.

**Cause.** Python had not run the launcher's `sitecustomize`.

**Fix.** Under a launcher, the import refuses such a group, and says to import first. A listening socket cannot be moved to loopback.

**Test.** `test_a_group_that_has_escaped_the_launchers_patch_is_refused`.

**Cost.** Such a script must move one line. Its port is open until the import.
