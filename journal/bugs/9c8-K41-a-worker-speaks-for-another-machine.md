# A worker speaks for another machine

Ids: 9c8-K41, which is narrowed and still open. It was a known issue, and the independent test of access staged it.

**How it showed.** A launcher with `host.pem` passed another machine's name and a failing health check. That machine was cordoned.

**Cause.** All workers share one certificate, so a machine's name is only a claim.

**Why the shared file has no fix.** A machine may have two launchers, and a launcher's check may fail before its workers have joined. Such a second launcher sends exactly what the impostor does, with the same key. We weighed these, and built none:

| Rule | Why not |
|---|---|
| A check counts only from a launcher that has a worker on that machine | It passes the case, but the impostor need only start a worker under that name. |
| A name belongs to the address of its workers | Two pods of one node have different addresses, and machines behind one router have the same. |
| A name belongs to the first key that a machine makes for itself | A second launcher, or an empty disk, would be locked out. If an absent owner's name can be taken, the impostor takes it. |

**Fix.** `spareline credentials --machine` signs a worker's certificate for each machine that it is given. Coordinators refuse a hello, a health check and a script's error that name another machine than the caller's certificate, and a hello for a process that has joined from another.
A host's other messages count only on the connection of its hello. Existing sets name no machine, and work as before.

**Tests.** `a_machines_own_credentials_speak_for_no_other`, `a_relay_with_its_own_credentials_still_speaks_for_its_section`, and `a_machines_certificate_names_it_through_a_rotation_that_adds_and_drops_machines`. `guard_k41` uses the shared file, and is still expected to fail.

**Cost.** The authority's key is not kept, so a new machine needs a rotation.

**What stays.** The default is the shared file, because the command does not know the machines. Slurm's nodes all read one folder, and the chart's pods one Secret.
A relay passes on other machines' hellos, so in a run with relays any worker can take over the session of one that has joined. To accept only the relay that the log names would strand a host that is still behind its former one. Each host would have to sign its messages.
