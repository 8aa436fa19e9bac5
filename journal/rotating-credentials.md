# Rotating credentials

2027-01-08

**The problem.** On real pods, replacing the Secret paused the run: the kubelet restarted the coordinators with the new keys after about 45 s,
and the hosts kept the old ones. And Prometheus needed the operator's key, which can rewind the run.

## Options

1. **Keep the authority's key, and sign new certificates with it.** One step, and no node needs a new `ca.pem`. But an old certificate stays
   valid unless there is also a list of revoked ones, and the folder would hold a key that can mint any role.
2. **A second authority, in two stages.** A node that uses the new certificate at once is refused by one whose copy is a minute behind. A host
   takes that refusal for a misconfiguration, and exits.
3. **A second authority, in three stages**: accept, use, drop. Any two neighbouring stages work together. We built this one.

The stage is not stored. A role's file holds both pairs, and the first is in use, which is also what curl does with such a file.
The new authority's key is still never written. The hosts' seal closes with the first key, and opens with either.

## When a node reads its files

- At each handshake: always fresh. But under Slurm the folder is on the shared file system, and a stall would then block every new connection.
- At a handshake, in the background: a host that has had no new connection since stage 1 would refuse the first caller of stage 2.
- **Every 10 s, on a thread of its own.** That costs two small reads, and a thread only in runs with credentials.

## What it does not do

Connections that are open stay open. Closing the hosts' would evict every group at once. A set-up record that was sealed with the old key no longer
opens after stage 3, and counts as missing. The chart still insists on an immutable Secret by default, because a Secret that is replaced by a
fresh set locks the pods out as before. Rotation has been tested with real processes on one machine, and not on pods.
