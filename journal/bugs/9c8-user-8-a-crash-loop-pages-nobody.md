# A crash loop pages nobody

Ids: 9c8-user-8. It was found by the independent test of being on call.

**How it showed.** After 56 restores in 220 s without a commit, no alert had fired.

**Cause.** Each paging rule needed one state to last, and the run went round `paused` and `restoring`.

**Fix.** `SparelineCrashLoop` pages for repeated recoveries without a commit. `SparelineNoProgress` pages after half an hour without one, in any state but held and stopped, unless an evaluation is at work or another rule pages.

**Tests.** The runs `crashing` and `slowly crashing` in `deploy/tests/alerts.yml`.

**Cost.** None.
