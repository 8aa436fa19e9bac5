# The warm-up leaves its gradient in a library's clipper

Id: 9c8-user-16. The independent test of ported scripts showed it.

**How it showed.** After 10 steps the clipper had seen 11 gradients.

**Cause.** The trial update calls the hooks, and was undone only in the state.

**Fix.** `library_objects.py` puts back the plain data of the library objects that the script names.

**Test.** `ClipperOfALibrary` in `test_recipes.py`.

**Cost.** One look in the warm-up. It leaves out objects inside those, and tensors of over 4,096 elements. A new process still lacks what is not in `state`.

**Rejected.** A refusal would also hit loggers and progress bars.
