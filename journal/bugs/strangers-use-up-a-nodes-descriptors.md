# Strangers use up a node's descriptors

Ids: security-a2.

**How it showed.** Under `ulimit -n 1024`, idle connections without credentials left hosts unable to store their sums: "Too many open files". With a higher limit, a flood of TLS hellos made a coordinator hold 5,454 descriptors, where 1,024 callers were promised.

**Cause.** The number of waiting callers did not depend on the limit. And a handshake left the count when it was aborted, but kept its socket until its busy thread came to it.

**Fix.** Handshakes count until they are gone, and get at most a quarter of the limit.

**Tests.** `test_strangers_leave_a_node_most_of_its_descriptors`.

**Cost.** Under a limit of less than 4,096, fewer hosts can be in their handshakes at a time.
