# A `ClasswiseWrapper` halts Lightning

Id: 9c8-closing-s4. The independent test of the clients and connectors found it. Taking counts back had caused it.

**How it showed.** A module with that torchmetrics wrapper raised a `TypeError` at the metric's first update after the warm-up.

**Cause.** The wrapper lists its inner metric's states as its own. They were noted as missing, and that mark was assigned to the inner metric.

**Fix.** Only a metric's own attributes are noted. The inner metric is among the modules anyway.

**Test.** `test_a_metric_inside_a_wrapper_goes_back`.

**Cost, and what stays.** Nothing.
