# Megatron forgets a pass's switch of mode

Ids: 9c8-recipes-9. Found by the independent test of the clients and connectors.

**How it showed.** After `eval()` in step 3 and a resume, dropout was back. After a freeze, the resumed run halted.

**Cause.** The modes in a sum leave out the modules that a `MasterWeights` derives.

**Fix.** Only in part. At each commit a host saves the modes that its passes have left, outside the digest. A checkpoint and a resync then have them.

**Test.** `test_a_derived_module_stays_in_the_mode_of_an_earlier_pass`.

**Cost, and what stays.** A process that replays the very step of the switch, or applies it without a pass, still misses it. That variant of the test is expected to fail. The modes would have to travel in the sum, which changes its size for stored runs. That was not tried.
