# A slow worker is evicted, and keeps its slot

Ids: 9c8-gpu-1. Found by the tests on the fake GPU. It is open.

**How it showed.** `test_the_host_at_fault_among_a_groups_gpus_is_replaced_first[fsdp+tp-8-short]` waited in vain for a replacement, in two of two runs on a loaded machine. In the one that was read, the slow host was evicted, and its group was back at once and stayed slow.

**Cause.** Not known, and no fix has been tried. It may be a regression of the fixes after 9c8651d9. That one wait is an expected failure.
