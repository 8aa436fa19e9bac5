# A repeat of `on_step` misses a list in a meter or a dict

Id: 9c8-closing-s2. The independent test of the clients and connectors found it.

**How it showed.** After one kill, the window of steps 6 to 10 was logged as `[6, 7, 8, 9, 10, 10]` from a meter object, and as `[10]` from a dict.

**Cause.** The search for what `on_step` can change followed only names that it had already met. It read an object before its methods, and a dict's key is no name.

**Fix.** It searches again until it meets no new name, and follows every list in a dict that is no namespace.

**Test.** `test_a_deputy_has_a_list_in_a_meter_or_a_dict`.

**Cost, and what stays.** The search runs a few times in each step. A list in a nested dict, or in a library's object, does not go back.

**What its independent test found.** The 300 lists of a data set filled the 256 places of the search, so a timer did not go back and an export was lost. Such lists now come last, the shortest first, up to 100,000 items (`test_a_deputy_has_a_timer_beside_the_lists_of_a_data_set`).
