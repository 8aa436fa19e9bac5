# Healthy hosts are evicted on narrow links

Ids: known-50.

**How it showed.** Without `link_mbit`, on links under 16 Mbit/s plus 4 for each group, healthy hosts were evicted as unreachable. The simulator did not draw that shape.

**Cause.** Only a whole frame was a sign of life. A block of 256 KiB took longer than the heartbeat timeout, and the answers to pings waited behind it.

**Fix.** The bytes of a long frame count as they arrive (`Event::PeerSending`, at most ten times a second): for pings, for the requests that the sender owes, and as
progress of an exchange or a resync. The simulator draws narrow links without `link_mbit` again.

**Tests.** `healthy_hosts_on_narrow_links_are_not_blamed` in the simulator, and `a_frame_that_trickles_in_shows_its_progress`.

**Cost.** One reading of the clock for each read of a socket that leaves a frame incomplete.

**Attack.** A second reader ran two and four groups at 2,000, 400 and 80 kbit/s in the simulator, paused each coordinator, and killed a host. Before the kill nobody was blamed. After it, [one of two groups never returned](a-lone-group-outruns-slow-frames.md),
and among four groups at 80 kbit/s, with steps of 330 s, a healthy host was blamed as far behind its peers. Both tests fail without the fix.
Another reader ran that shape again, and saw no such blame. But a returning group needs over 100 s there for its last sum, and a step waits only `catch_up_s` beyond its margin for that.
So each return ended after 30 s with a healthy host blamed as late, while the others trained on. [That has been fixed](a-last-sum-takes-too-long-to-fetch.md).
