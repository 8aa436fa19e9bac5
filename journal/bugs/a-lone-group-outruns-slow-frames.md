# A lone group outruns standbys whose frames are slow to arrive

Ids: seeds-c2, gradients-a4.

**How it showed.** In seed 9012497, two of three groups stayed out for all of 3,000 s. In 9006059 and 9070781, the only group's drained host was not replaced within nine minutes. All had narrow links and long steps.

**Cause.** A lone participant [waits for a standby that lags](../sharing-a-link.md), but only while data reaches it, and only whole frames counted as data. Checkpoints, the copies of sums and other standbys shared the link,
so one frame took longer than the signal lasts. The participant voted in the gaps, and the standbys fell behind and began again without end.

**Fix.** The bytes of a frame that is still arriving count too, as they already did for the timeouts of requests.

**Tests.** `a_lone_group_waits_for_standbys_whose_frames_are_slow_to_arrive`, which failed before. The three seeds pass.
So does `a_group_returns_to_a_lone_one_over_a_narrow_link_without_link_mbit`, the expected failure of gradients-a4, in which one sum takes longer than a pass.

**Cost.** A standby on a very slow link can now slow a lone group too. The wait still ends after `late_max_s` in each step.

**Attack.** The bytes of any frame now renew the signal, so a second reader tried to have a useless standby hold up the group. In the simulator, at 2 Mbit/s and with or without a checkpoint in every step,
the standby hung, was paused, or was cut off from the participant in one direction, or the leader was killed. No step took over 23 s, where one takes 6.5 s, and both groups were back within 11 steps.
