# A large launch fills the network with its own dials

Ids: known-35.

**How it showed.** 27,648 hosts that started within 250 ms [had filled 1,283 slots after 75 s](../hosts-take-turns.md#the-launch). The network lost packets, so hosts timed out before they were told their turn.

**Cause.** A host that had timed out dialled again within half a second.

**Fix.** A host that is not in the run yet pauses for about 1 s after a timeout, and twice as long after each further one, up to about 16 s. Hosts that are in the run, and dials that are refused, keep the short pause.

**Tests.** The two tests in `crates/net/src/redial.rs`. The launch itself needs many machines, and has not been repeated.

**Cost.** A new host may join up to 24 s after its coordinators have become reachable, if they had dropped its packets for half a minute.

**Attack.** The test of the longer pause fails without the fix. Nothing else was tried.
