# A weight that two stages tie under two names counts twice in the norm

Ids: 9c8-step-7. Found by the independent test of the PyTorch loop.

**How it showed.** With `head.weight = embed.weight` on two pipeline stages, `clip_norm` saw 1.41 times the model's norm.

**Cause.** Replicas were found by their names alone.

**Fix.** A parameter also counts on a lower rank that has it under another name, with the same values and the very same gradient, other than zero, if the two ranks have exchanged a tensor of exactly its size, or of the size of all such parameters together. If its values look random, any larger tensor will do, so the gradient may travel with others.

**Tests.** `test_counting.py`.

**Cost.** Such a run clips by the right norm from its next resume on. A tied gradient that is reduced in smaller pieces, or that of a constant weight in one tensor with untied ones, still counts twice unless both copies have one name.

**Rejected.** Equal values and gradients alone: the biases of blocks that begin as the identity have both. A refusal: it needs the same evidence, the manual offers this layout, and the remedy of another name would strand a stopped run.
