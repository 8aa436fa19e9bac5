# A worker's text reaches the terminal raw

Ids: 9c8-guard-2. Found by the independent test of the guards.

**How it showed.** An exception quoted a sample with `ESC[2K`, and `spareline status` showed the sample's words in the place of "halted".

**Cause.** Each use of a text had to clean it, and several did not.

**Fix.** A text is cleaned as it is decoded: a script's errors and warnings, the failures of disks and stores, refusals, and a machine's name. That covers texts in old logs too, and changes no format.

**Rejected.** To clean every string of a message would change a model's facts, which are compared with stored ones.

**Test.** `test_neither_an_exception_nor_a_name_brings_a_control_character`.

**Cost.** A traceback that the launcher shows loses its colours and tabs. A worker's own output stays as it is.
