# A group that is made before the import listens everywhere

Ids: security-a6 (open).

**How it showed.** Under `spareline run`, a script that calls `init_process_group` before `import spareline` serves that group's `TCPStore` on every interface. Whoever reaches it can fill the host's memory.

**Cause.** The import installs what keeps that store on loopback.

**Fix.** None yet. The launchers would have to load that patch through `sitecustomize`, in every run.

**Tests.** `test_a_group_that_is_made_before_the_import_stays_on_loopback` is expected to fail.
