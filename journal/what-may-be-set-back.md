# Which values a test may set back

*2027-01-01*

**The problem.** [The test of a changed value](before-each-step.md) sets it back to its first value for one pass. That could damage a correct
script in a run without any fault. `if step >= 10 and not done: register_hook(); done = True` registered its hook again, a thread was
started twice, and a cache's key was left beside another key's table. Two patches had each closed one case.

| Option | Verdict |
|---|---|
| Trace the plain pass, and stop the altered one before its first new line | Only an exception stops a pass. It would end a `for` loop for good, and leave other ranks in a collective. Not built. |
| Leave a value alone if its assignment depends on a test of a changed value | Unsound: in `if phase != last: switch()` and then `last = phase`, the assignment depends on no test. Not built. |
| Never set back what a pass has changed | It gives up `if step == 1000: weight = 0.5`, for which the test exists. And it misses a flag that is set after `run.step`. |
| **Leave a value alone if a pass may read it first and change it afterwards** | Chosen. |

A correct pass can be repeated, because a step that fails is redone. Code in it that runs only once must therefore see a difference between the first pass
and the second, which is a value that the first has read and then changed. If every change comes before every read, a repeated pass sees
what the first one saw, and the value guards nothing. That keeps the test for `if step == 1000: use_aux = True` with `if use_aux:` below it.

That rule alone let two of our own wrong scripts through with a warning. They multiply the loss by `model.scale`, and set that further down. So a value that only
arithmetic takes to `backward` is tested in any order. Any other use, be it a comparison, an argument or a `return`, may decide which code runs.

The order comes from the source, and doubt counts against the test. A value that one function changes and another reads is left alone, unless the loop changes it
before its first call. So is one that has changed during a pass although the source shows no assignment, as a library's attribute does. That costs a second
reading of the values in each step, at `run.step`. Whatever changes together with such a value is left alone too, unless that value is only a meter or a timer.

We first took the pass to end at `run.step`. But `is_first = False` is usually the last line of a loop, and it runs after a failed step too. So the rule covers all code that
needs no commit. And a value is now given back at `run.step`, so the code after it never sees the test. Plain passes are no longer undone at all, which removed
the patch for caches and the rule about a length and its table.

## What moved from a refusal to a warning

No script in our tests did. These shapes do, unless the value is only a term of the loss:

- A change after `run.step` that is not under `if commit`, such as `global_step += 1`, if the warm-up shows no effect of it.
- A change that reads the old value, such as `if step == 1000: scale *= 0.5` or `if step == 1000 and not done`.
- An attribute that `forward` reads, if a helper sets it, or the loop does so after another call.
- A value that changes in the same step as one of those.

## What is left

Names are matched by their text. A flag escapes if the code after `run.step` changes it through another name, or if the loop assigns it and only a hook or a library reads it.
A script whose flag is set only by a commit is not correct, since a redone step repeats its code too. For those we kept the other patch, which
halts the run if the test has changed the gradient of later plain passes.

The guess that a value flows only into logs used to decide only on a warning. For a value that is left alone, it now decides between a warning and silence.
