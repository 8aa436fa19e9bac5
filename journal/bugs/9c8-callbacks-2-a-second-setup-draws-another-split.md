# A second `setup` draws another split

Id: 9c8-callbacks-2. Found by the independent test of the trainers' fixes.

**How it showed.** A data module's `setup` called `random_split` and printed on rank zero. After the main process was killed, its validation set had training samples in the next one.

**Cause.** An attribute that only the stage "test" assigns counted as missing, so `setup` was repeated. Nothing undid what it did to a data module.

**Fix.** Only an attribute that a hook of `fit` uses counts. A data module keeps the values that it had, except for its logs.

**Test.** `test_a_new_main_process_keeps_the_split_of_its_setup`.

**Left.** A `setup` that opens a log and also rewrites a file of the data does both again.
