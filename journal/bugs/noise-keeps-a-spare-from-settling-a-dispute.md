# Noise keeps a spare from settling a dispute

Ids: noise-f1.

**How it showed.** In the simulator, two groups of four ranks had kernels with a noise of up to 5%, and one rank stayed four times too small. Spares took a slot of each side in turn, but nobody was caught, and the run halted. Nothing wrong committed.

**Cause.** A result is outvoted only by two that agree within the tolerance. Noisy results of several ranks hardly ever do, and the faulty machine's results stay in the dispute after it has left.

**A first idea.** Two results that differ only by the measured noise could count as agreeing. But they may be ten times that noise apart, so such a majority could also outvote a sound machine, and the halt loses nothing.

**Fix.** [Noise is now declared](../declared-noise.md), so sound machines agree. Noise above the tolerance halts the run with or without a faulty machine.

**Tests.** `a_spare_settles_a_dispute_between_groups_with_noisy_kernels`.

A fault that is under three times the distance of the sound machines still halts the run, and is not blamed.
