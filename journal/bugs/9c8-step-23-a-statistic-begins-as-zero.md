# A statistic that begins as `0` halts the run

Id: 9c8-step-23. The independent test of the PyTorch client showed it.

**How it showed.** A penalty was `0` until step 20, and a float from then on.

**Cause.** The warm-up had fixed it as an integer.

**Fix.** A Python integer may become a float, which travels in its lowest digit. So the sums keep their size.

**Test.** `PenaltyThatBeginsLater` in `test_recipes.py`.

**Cost.** A sum that happens to be whole arrives as an integer.
