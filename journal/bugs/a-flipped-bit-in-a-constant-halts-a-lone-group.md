# A flipped bit in a constant tensor halts a lone group

Ids: none. It was listed under "State that Spareline does not see".

**How it showed.** One bit flipped in a non-persistent buffer, and the run halted and blamed the script. That happened with one group, and with a tensor of up to 64 elements that the script's code names.

**Cause.** A flip was excused only if another group could be asked, and only if the check of constants found it before the watch of variables did.

**Fix.** Every refusal first asks whether one bit of one constant is all that has changed. The host then starts over, unless the script's source may write to that tensor, or the same change has happened before, on this host or on another.

**Tests.** `test_a_lone_group_starts_over_after_a_flip_unless_it_recurs` and the `flip-small` case of `test_a_flipped_bit_in_a_constant_costs_only_its_host`, in `python/tests/test_hidden_state.py`.

**Cost.** A script that changes one bit in its pass, by a way that neither autograd nor its source shows, is refused only after a restart. A lone group still halts on a flip if its script writes through `.data` to anything but a parameter.

**Attack.** A lone group halved a constant after `run.step`, through the array that `torch.from_numpy` had been given. 1 and 0.5 differ in one bit, so the fix took that for a flip, although a replay of stored sums does not repeat the write.
Now a lone group excuses no tensor that shares its memory with an array: `test_a_lone_groups_write_through_an_array_is_not_taken_for_a_flip`. A write after `run.step` through a raw pointer would still pass for a flip.
