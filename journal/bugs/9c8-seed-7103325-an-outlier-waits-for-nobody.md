# A lone group's outlier waits for a machine that cannot come

Found by the simulator's seed 7103325, the only failure of 4,000 fresh seeds at commit 89d446fd.

**How it showed.** A dead NIC left one of two groups alone just as its batch gave an outlier. The step waited 50 s for another machine to compute it.

**Cause.** There were two. Spares were only counted, although they made up no block. And a group counted as returning if its hosts were alive, although one of them failed each try with broken links.

**Fix.** Placement is asked whether spares can take all of the group's slots, which also covers `borrow_spares = false`. Cordoned and leaving spares do not count.
A group is not returning while one of its hosts is blamed for its links, and has failed at least twice lately, [last in this step](9c8-signals-3-an-outlier-commits-beside-a-healed-group.md).

**Tests.** The seed, `a_lone_groups_outlier_does_not_wait_for_spares_that_cannot_take_its_slots` and `a_lone_groups_outlier_does_not_wait_for_a_group_whose_links_stay_broken`.

**Cost.** If such a host's links heal within the 50 s, an outlier that the lone group has got twice may commit unchecked, as it does while the other group is dead.

**What stays.** The wait is as long as before for a machine that may come: a slow spare, or a group whose host is alive and hangs. A shorter one would commit an unchecked outlier wherever that needs so long.

**Since then,** a host that has ignored its abort for `late_max_s` and a pass counts as a dead one, which is what it must become. The seeds 7700414 and 7701634 had waited over 30 s for one. The cost is that of a dead group.
