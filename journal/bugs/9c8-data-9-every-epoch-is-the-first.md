# Every epoch of an iterable dataset is its first

Ids: 9c8-data-9. Found by the independent test of the data.

**How it showed.** A dataset that advanced a count or a generator in `__iter__` gave the same 160 samples five times.

**Cause.** Each epoch read a new copy of the untouched dataset.

**Fix.** A reader keeps its copy from epoch to epoch, as plain PyTorch does. A resume point notes the epoch in which that was new, and a seek reads from there if the quicker ways give other batches. A dataset that can be read only once, or that keeps a loaded position, is still new in each epoch.

**Tests.** `test_a_dataset_keeps_its_own_count_of_epochs_also_after_a_seek`, `test_a_seek_does_not_shorten_later_epochs`, `test_a_count_of_epochs_in_persistent_workers_is_refused`.

**Cost.** Without a state, a seek in such a dataset reads all earlier epochs. With persistent workers it is refused, if its first samples show the count.

**Not taken.** Keeping persistent workers would carry their generators on too, so every seek in an ordinary stream would read all earlier epochs.
