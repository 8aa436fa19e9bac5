# `--weights-only` refuses a layer that the model has cloned

Id: modes-2. The independent test of the fix for 9c8-public-3 found it. No release had it.

**How it showed.** A script kept the layer that it had passed to `nn.TransformerEncoder` in a variable, and was refused for an unsaved copy named `Linear.weight`.

**Cause.** Every live module counted, whether or not anything used it.

**Fix.** A module is passed over if it is of the class of a part of the model, is no copy of the whole, and neither the loop, its hooks nor the function of `run.evaluate` refers to it. A refusal names the outermost module.

**Test.** `test_a_layer_that_was_cloned_is_refused_only_if_it_is_used` in `test_copies.py`.

**Cost.** It is still refused if the loop's source cannot be read. A copy of a part that only the code after the loop uses keeps the script's weights.
