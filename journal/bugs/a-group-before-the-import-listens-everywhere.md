# A group that is made before the import listens everywhere

Ids: security-a6.

**How it showed.** Under `spareline run`, a script that calls `init_process_group` before `import spareline` serves that group's `TCPStore` on every interface. Whoever reaches it can fill the host's memory.

**Cause.** The import installs what keeps that store on loopback.

**Fix.** The launchers put their `sitecustomize` on `PYTHONPATH` in every run, and it loads that patch. The checks of the script's source no longer take a
`sitecustomize` for one of the script's modules.

**Tests.** `test_a_group_that_is_made_before_the_import_stays_on_loopback`.

**Cost.** None that was measured. If Python ignores `PYTHONPATH`, the import still installs the patch.

**Attack.** By the code, every launcher now had to write a file before it started a host, which a full disk would have prevented. A launcher of a model that is not sharded
now warns and goes on. `test_a_job_whose_reports_cannot_be_written_saves_once_and_succeeds` covers that.

A second reader made the group through `init_device_mesh`, `tcp://`, port 0, the store without libuv, and the script's own `MASTER_ADDR`. All stayed on loopback but for `127.0.0.2` and `::1`, which the patch
did not know. It now takes any loopback address: see `test_a_group_at_any_loopback_address_listens_only_there`.

A third reader got a store on every interface with `LOCALHOST`, `0:0:0:0:0:0:0:1` and a machine's name that leads to loopback. The patch now resolves the name for a group of one, and takes any numeric form for a larger one.
