# Where the time goes: the fourth table

## The questions

One machine cannot give hundreds of groups their own links and processors, so these need many.

1. Does a run of 480 groups start, train and come through a kill? None has been tried, and at 192 the leader evicted nine healthy workers.
2. At 48 groups, what have today's changes gained against 8de7e19a on the same machines: in a step, a kill, a launch and a power cut?
3. Which process groups should 48 groups of four ranks have?
