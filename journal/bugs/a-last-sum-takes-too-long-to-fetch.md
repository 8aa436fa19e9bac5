# A last sum takes too long to fetch

Ids: stalls2-d6. This bug is open.

**How it showed.** In the simulator, four groups had [links of 80 kbit/s](healthy-hosts-are-evicted-on-narrow-links.md). Each return of a group ended after 30 s, and a healthy host was blamed as late. The others trained on.

**Cause.** A group that has rejoined must fetch the previous step's sum, which took over 100 s. A step waits only `catch_up_s` beyond its margin for that, whatever the link.

**Fix.** None yet. A wait that lasts while bytes arrive would let one slow host stall all groups for over 30 s. With `catch_up_s = 300`, the same run was whole again and blamed nobody.

**Tests.** `a_healthy_group_returns_over_a_link_of_80_kbit` is expected to fail.
