# A hung store hangs `checkpoint list` and `export`

Ids: 9c8-history-5. Found by the independent test with a recorded load.

**How it showed.** While the store's mount hung, both commands hung without a word, although the run answered.

**Cause.** They opened the store before they knew whether they needed it.

**Fix.** A live run's store is opened at its first use, and after 10 s the command says what it waits for. `list` needs it only after `accept-loss`, and gives up after that time.

**Tests.** `list_and_export_of_a_live_run_do_without_a_store_that_hangs`.

**What stays.** `verify`, and any command that reads the store alone, wait for it.
