# A stream that is past its `epochs` never ends

Ids: 9c8-data-4. Found by the independent test of the data.

**How it showed.** A run from the store with `epochs=1` trained 20 epochs after the earlier run's three.

**Cause.** The reader tested for equality.

**Fix.** It compares with `<`, and a seek into an epoch beyond the last is the stream's end.

**Tests.** `test_a_stream_that_is_past_its_epochs_is_refused`.

**Cost.** None.
