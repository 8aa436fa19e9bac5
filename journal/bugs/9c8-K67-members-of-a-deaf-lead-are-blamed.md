# The members of a deaf lead are blamed

Ids: 9c8-K67. Found by a review of sections.

**How it showed.** When a section's lead stopped receiving, its members were blamed as silent at seven of ten moments of a step.

**Cause.** A silent host that holds up a step gets 0.35 s, and the lead needs 0.7 s to notice that it hears nothing.

**Fix.** If members of one lead on two other machines fall silent together, they get two heartbeat timeouts. The lead has reported its deafness by then.
That leaves a section with only one other machine, whose death looks the same. Nor has anything changed for a shared slowdown in which some passes end over 10 s after others, or for a source of data that returns between a try and its check.

**Tests.** `a_lead_that_stops_receiving_gets_no_member_blamed`, which was an expected failure.

**Cost.** If two machines of a section die at once and its lead lives, the eviction takes 1.4 s instead of 0.35 to 0.7 s.
