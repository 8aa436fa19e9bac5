# A `defaultdict` comes back as a `dict`

Ids: state-a7.

**How it showed.** `on_step` put a `defaultdict` into `state`. After a change of host, the next missing key raised `KeyError` in an update. One that exists when the `Run` is built keeps its type.

**Cause.** `tree.encode` records no factory, and nothing is pickled.

**Fix.** A shard's notes have the class of each `defaultdict`, `OrderedDict` and named tuple in `state`, so the digests of earlier checkpoints stay as they are. For a `defaultdict` they have
the value that its factory gives, if that is a built-in type or a function of constants. Any other dict that fills its missing keys is refused when an update puts it into a dict in `state`.

**Tests.** In `test_state.py`: `ContainersThatOnStepMakes`, `ObjectThatBeginsADefaultdictAnew` and `test_a_factory_that_cannot_be_saved_must_exist_before_the_run`.

**Cost.** Each reading of `state` walks through its containers once more.

**Attack.** Nested factories, an `OrderedDict`'s order and a named tuple held. A dict with its own `__getitem__` came back as a plain one and trained other weights, and is now refused.
A `torch.Size`, a result of `topk` and a named tuple that is known under another name came back as tuples, and now keep their classes. The tests are `TuplesOfPyTorch` and
`test_what_a_new_host_would_get_differently_is_refused`.
