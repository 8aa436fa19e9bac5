"""Slow tests of real processes, each of which once showed a bug. `make test-fixed-bugs` runs them.

A fault is often tried first where it must do no harm. That is the test's control.
"""
