"""Keeps a step's short-lived objects from bringing on full garbage collections.

A pass holds Python objects for each gradient. If the collector sweeps its middle generation
meanwhile, they count as long-lived. Every few dozen steps it then goes through all objects of the
process, which takes a quarter of a second with PyTorch loaded. Every other host waits for that.
"""

import gc


def collect_between_passes() -> None:
    """Does that sweep after an update, while those objects are gone, if it would be due soon."""
    threshold = gc.get_threshold()
    if gc.isenabled() and threshold[0] and gc.get_count()[1] > threshold[1] // 4:
        gc.collect(1)
