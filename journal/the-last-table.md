# Where the time goes: the last table

## The questions

One machine cannot give dozens of groups their own links and processors, so these need many.

1. At 48 groups, have the shorter tail and the shorter start gained anything against ddc3bae7 on the same machines? How do stock DDP and torchft compare?
2. Do 48 groups of four ranks, and 480 of one, come through a kill, a slow machine, the loss of a quarter and a power cut? The last two sizes have never lost a quarter, and the replay broke at 480.
3. What breaks next, with short steps and with more faults?
