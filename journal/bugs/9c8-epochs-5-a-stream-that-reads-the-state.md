# A stream that reads a changed `state` cannot be read again

Id: 9c8-epochs-5. Found by the independent test of epochs. Open.

**How it showed.** A curriculum left out some samples until step 10. A resume was refused, or repeated samples if the run had no resume point yet.

**Cause.** A seek reads earlier batches with the present values, and so arrives elsewhere. An exact `load_state_dict` only shortens that stretch, since a resume point is some batches old.

**What a fix needs.** The values that each of a group's batches was read with, on all hosts, and a way to put them in place for a seek. That cannot be had for the model's weights. For small values it needs each group's batch number in every sum, and a history without a bound. It was not built.

**Not taken.** Refusing such a stream at its start would refuse those in which the state changes only what a sample holds, and not which samples come.
