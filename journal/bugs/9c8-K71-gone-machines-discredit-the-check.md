# Machines that are gone discredit the health check

Ids: 9c8-K71. It was a known issue.

**How it showed.** After a quarter of the machines had failed one by one and been taken away, the check was ignored.

**Cause.** Every listed failure counted towards that quarter.

**Fix.** The leader logs which failed machines have no live host. They stay cordoned, and count on neither side of the ratio.

**Tests.** `machines_that_are_gone_do_not_discredit_the_health_check`.

**Cost.** While a machine is listed, the leader looks at every host once in five seconds.

**What stays.** A worker that an operator has cordoned gets no slot in the next job. That is what the cordon asks for.
