# A check of a stream evicts its checker

Ids: DATA-19.

**How it showed.** Without any fault, a sampled check of a stream without a state stalled the run, and the checkers were evicted for slow loading.

**Cause.** The checker read the other group's epoch from its beginning, and a stream's loader had no time limit but the leader's.

**Fix.** A checker that would have to read over 16 batches, and has no state to seek by, borrows the batch from its owner's sealed store. Any check of a stream gives up after `load_batch_s`, and counts as inconclusive.

**Tests.** `test_a_check_of_a_stream_without_a_state_does_not_read_the_epoch` and the four tests after it in `python/tests/test_streams.py`, and the case `data/check-evicts-healthy-hosts`.

**Cost.** Such a check does not test the loader. A batch that cannot be lent, such as one with a set or an extension's object, is still read from the epoch's beginning, for up to `load_batch_s`.

**Attack.** A second reader found three faults in the first form of the fix, and mended them. A third found [more in `data/packing.py`](a-borrowed-batch-runs-a-constructor.md).

- It used a restricted unpickler, although Spareline promises to unpickle nothing. `data/packing.py` now builds the batch without any constructor, and the test of that promise looks for `Unpickler` too.
- Inputs and labels that were views of one tensor arrived as separate tensors. A loop that masks its labels in place would have got another gradient on the checker.
- A batch that could not be lent still got its checker evicted.

A third found that a fast tokenizer's batch lost its encodings, so a loop that calls `word_ids` raised on the checker. They now travel as their JSON (`test_a_borrowed_batch_of_a_fast_tokenizer_still_knows_its_words`).
By reading, NumPy arrays that overlap still arrive apart, as they do in the owner's own copy for a redone step.
