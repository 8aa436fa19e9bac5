# A late copy of `accept-loss` accepted a later loss

Ids: commands-a3.

**How it showed.** The bytes of a refused `accept-loss` were sent again once a loss had appeared, and the coordinator accepted that loss.

**Cause.** Other commands are ordered by the log. This one is given when there is no log, and named nothing.

**Fix.** A waiting coordinator answers the request with a random ticket, and obeys only a request that has it. The ticket serves once, for the same reason to wait, and for five seconds.

**Tests.** `a_late_copy_of_accept_loss_does_not_accept_a_later_loss` was an expected failure. It slept for a minute, and now reads the coordinator's answer instead. `a_ticket_serves_once_for_one_wait_and_not_for_long` is new.

**Cost.** A second round trip, and a change of the protocol.

**Attack.** A second reader only read it, and found nothing. A ticket does not outlive its process, and a client answers a new ticket only within the timeout of its own request.
