# A group never returns over a narrow link

Ids: gradients-a4. It is still open.

**How it shows.** In the simulator, two groups have passes of 2 s and sums of 1.1 MB, and one is killed. On links of 2 or 4 Mbit/s it has not returned after 900 s, while the other trains on.
It returns at 8 Mbit/s, and at 2 Mbit/s if `link_mbit` says so.

**Cause.** Not traced. The lone group makes sums faster than the link carries them, and its steps do not slow down for the standby. No fix has been tried.

**Tests.** `a_group_returns_to_a_lone_one_over_a_narrow_link_without_link_mbit` is expected to fail.
