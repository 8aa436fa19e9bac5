# A teacher is evaluated with the weights from the store

Id: 9c8-repeats-4. The independent test of the trainers' fixes found it. In Lightning, the fix that lends those weights had caused it.

**How it showed.** With `--weights-only`, `trainer.validate(teacher)` before `fit(student)` reported 0.05 where the teacher's loss was 3.43. `predict` would have given the wrong labels.

**Cause.** Before training, nothing tells the model that will be trained from another of the same form.

**Fix.** A new run notes which models have had the weights. Training is refused before its first step if one of them is not the trained model, and did not begin with the same parameters.

**Test.** `test_only_the_trained_model_may_have_had_those_weights`.

**Cost.** Such a script must evaluate its teacher with a plain trainer. A sharded model is not checked.
