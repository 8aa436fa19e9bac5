# Where the time goes: the second table

## The questions

One machine cannot hold 48 groups with links, disks and processors of their own.

1. At 48 groups, what did the work since [the first table](the-first-table.md) gain or lose, in a step and after a kill, with a slow worker and after a power cut?
2. Does `spareline profile` agree with the benchmark's probes there?
3. With two sites of 24 groups, how near to a plain loop that adds up within each site first is Spareline, with zones and without?
