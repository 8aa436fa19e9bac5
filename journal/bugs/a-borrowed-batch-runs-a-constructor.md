# A borrowed batch runs a constructor

Ids: security-a10.

**How it showed.** Forged input made `data/packing.py` call the constructor of any class in the receiver's batches with the sender's argument, and return a tensor with memory that the sender had never written.
That needs a lying host or `--insecure-network`. Without any forgery, a property's setter ran a second time on its own result, and a tensor lost its attributes, so a checker could get another batch than its owner had.

**Cause.** Nothing checked that a supposed enum is one, or that a tensor fits its storage. Attributes were set with `object.__setattr__`.

**Fix.** Both are checked, and attributes go straight into their slots or the object's dictionary. A tensor with attributes is not lent.

**Tests.** `test_a_forged_batch_calls_no_constructor_and_shows_no_other_memory`, `test_a_borrowed_batch_goes_through_no_setter_again`, `test_a_borrowed_batch_brings_no_other_class_and_loses_no_state`.

**Cost.** A batch with such a tensor is read from the epoch's beginning.

**Attack.** Pickles and object arrays in the place of an array, negative and overflowing strides, and a function as a dtype were refused before and need no fix. A second reader forged 18 batches, with offsets beyond the storage, empty and meta storages, quantized types, short arrays, an archive, `__class__` as an attribute and foreign classes.
None ran code or showed other memory.
