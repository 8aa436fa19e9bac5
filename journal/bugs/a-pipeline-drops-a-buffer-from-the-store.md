# A pipeline drops a buffer of its origin

Ids: samples-e3.

**How it showed.** A pipeline's run from the store had a script in which no stage had one of the checkpoint's buffers. It trained with status 0, where any other layout is refused.

**Cause.** A rank knew only the other stages' parameters. So it took every tensor without optimizer state, and every entry of `state`, for another stage's.

**Fix.** The ranks also exchange the names of their buffers and entries in the first warm-up pass, and the exceptions for pipelines are gone.

**Tests.** `test_a_pipeline_is_refused_for_a_lost_buffer`.

**Cost.** Those names are in a group's record of its set-up.

**Attack.** The test also has a buffer that only the other stage keeps, which passes. A second reader ran it, and read the rest: a rank that replaces another gets the names from the group's record, and a model without stages has none, so it is checked as before. No hole was found.
