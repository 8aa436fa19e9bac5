# Entries of the state were stepped by a guess

Ids: scripts-9.

**How it showed.** A hand-written schedule was no longer stepped once the script had an `on_step`. Without one, any entry with a `step()` was stepped in every update.

**Cause.** Whether an entry that was not recognized as a scheduler was stepped depended on `on_step`.

**Fix.** Only schedulers are stepped, and a reference to a parameter group now makes one. Any other entry whose `step()` needs no argument is refused unless `schedulers=` is given.
An optimizer's hook that steps a scheduler is refused in every update, and not only in the warm-up.

**Tests.** `ScheduleThatHoldsAGroupBesideOnStep`, `EntryThatMayOrMayNotBeAScheduler` and `EntryThatIsDeclaredNoScheduler` in `test_plain_pytorch.py`.

**Cost.** A script with such an entry needs `schedulers=`. An update that runs user code reads the schedulers' state twice more.

**Attack.** The two original cases were run again, and pass. No new script was written against this fix.
