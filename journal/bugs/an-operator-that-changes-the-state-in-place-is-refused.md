# An operator that changes the state in place is refused

Ids: scripts-b1.

**How it showed.** `self.kept |= {...}` in `on_step` was refused before step 1, although that dict was in `state`. So were `self.scale *= 0.9` on a tensor and `self.steps += [...]` on a list in it.

**Cause.** The reading of the source took every augmented assignment for one that gives the name a new value, and the name itself is not in the state.

**Fix.** Such an assignment does not count if the name has a dict, a list, an array or a tensor of the state, and nothing else in the loop or the update assigns it. If the name does get another object, the host still sees that.

**Tests.** `StateThatOperatorsChangeInPlace` in `test_state.py`.

**Cost.** None.
