"""Which other batches a group tries when its own keeps failing."""

from dataclasses import replace
from types import SimpleNamespace

from spareline.training.feed import _CONTROL_DISTANCES, _WARMUP_BATCH, Feed


def test_controls_near_the_end_try_earlier_batches_too_but_loads_do_not():
    feed, loaded = Feed.__new__(Feed), []
    trainer, position = SimpleNamespace(last_step=20), SimpleNamespace(step=17)
    vars(feed).update(_trainer=trainer, _position=position, source=loaded.append)
    own, distances = replace(_WARMUP_BATCH, batch=16), [1 << n for n in range(_CONTROL_DISTANCES)]
    assert {feed._ahead_of(own, ahead).batch for ahead in distances} == {17, 18, 19, 8, 0}
    for ahead in distances:
        feed._load_ahead(own, ahead)
    assert {each.batch for each in loaded} == {17, 18, 19}
