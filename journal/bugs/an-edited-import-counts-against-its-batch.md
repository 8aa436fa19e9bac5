# An edited import that raises in a `for` loop counts against its batch

Ids: soaks-f8.

**How it showed.** It was found by reading [the comparison of later loads](code-that-is-loaded-later-is-not-compared.md). In the test, the body imports an edited module that raises, and the host reports a crash in the pass of that batch.
The rest was only read. If only some batches reach the import, other groups go on committing. A spare that began before the edit crashes in the same line, and the batch is [skipped](../../docs/BAD-DATA.md#batches-that-end-their-process) although it is sound.

**Cause.** A `for` loop hides the exception from its iterator, so the host does not compare its code. The report that it writes when it exits does not compare it either.
`run.train` takes the same way if it does not catch the exception, as with a sharded model.

**Fix.** That report compares the code first, and names the module in place of the batch. The text of a module with a syntax error is kept too.

**Tests.** `test_an_edited_import_that_raises_in_a_for_loop_is_not_laid_to_the_batch`, which was an expected failure.

**Cost.** None.

**Attack.** A second reader read it, and found no crash and no false refusal of its own.
