# A stream that holds the model reads its initial weights

Ids: 9c8-recipes-10. Found by the independent test of the clients and connectors.

**How it showed.** All labels of a self-training run came from the untrained model.

**Cause.** The dataset's deep copy included the model.

**Fix.** The model is left uncopied, as `state` is.

**Test.** `test_a_stream_that_holds_the_model_reads_the_present_weights`.

**Cost, and what stays.** Such a stream cannot be read again, so a seek in it is as limited as in one that reads a changed `state`.
