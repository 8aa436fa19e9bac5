"""A command whose request or reply the network holds up undoes no later command."""

import collections
import itertools
import threading
import time
from collections.abc import Callable

from cluster import Lab, Nodes, wait
from cluster.network import Proxy

from .shapes import saving, switched, training, unplaced


def begin_through(nodes: Nodes, gate: Callable, *words: object):
    leader = nodes.status()["leader"]
    ports = {leader: Proxy(nodes.ports[leader], gate).port}
    return nodes.lab.begin(*words, "--coordinators", nodes.addresses(ports))


def lose_the_reply(nodes: Nodes, words: list, has_happened: Callable, meanwhile: Callable) -> None:
    """Once the command has taken effect, its reply is held during `meanwhile`, and then lost."""
    once, reached, go_on = threading.Lock(), threading.Event(), threading.Event()

    def gate(is_request: bool, *_) -> bool:
        if is_request or reached.is_set() or not wait(has_happened, 0.3, 0.05):
            return True
        if not once.acquire(blocking=False):
            return True
        reached.set()
        go_on.wait(30)
        return False

    command = begin_through(nodes, gate, *words)
    assert reached.wait(30), "the command did not take effect"
    meanwhile()
    go_on.set()
    nodes.lab.end(command)


class Delay:
    """A gate that holds up the nth piece that is sent, in all connections or in the first."""

    def __init__(self, nth: int, *, of_the_first: bool = False) -> None:
        self.nth, self.of_the_first, self.pieces = nth, of_the_first, itertools.count(1)
        self.reached, self.go_on = threading.Event(), threading.Event()

    def __call__(self, is_request: bool, connection: int, _: bytes) -> None:
        if is_request and not (self.of_the_first and connection) and next(self.pieces) == self.nth:
            self.reached.set()
            self.go_on.wait(60)


def delay_a_request(nodes: Nodes, words: list, nth: int, meanwhile: Callable) -> None:
    """The nth piece arrives only after the command has been killed and `meanwhile` is done."""
    command = begin_through(nodes, delay := Delay(nth), *words)
    wait(lambda: delay.reached.is_set() or command.poll() is not None, 5, 0.05)
    nodes.lab.end(command, 0.2)
    meanwhile()
    delay.go_on.set()
    time.sleep(1)


def pinned(nodes: Nodes) -> list[int]:
    return nodes.status()["checkpoints"]["pinned"]


def test_the_late_first_try_of_a_resume_does_not_end_a_later_hold(lab: Lab):
    nodes = switched(lab, coordinators=1)
    nodes.up()
    delayed = 0
    for nth in (3, 4, 2):  # The greeting and the question for the leader precede the command.
        nodes.must("hold", "--wait")
        delay = Delay(nth, of_the_first=True)
        through = nodes.write_config("operator.toml", {"c0": Proxy(nodes.ports["c0"], delay).port})
        resumed = nodes.cli("resume", access=["--config", through], seconds=30)
        if resumed.status != 0 or not delay.reached.is_set():
            delay.go_on.set()
            continue
        delayed += 1
        nodes.must("hold", "--wait")
        held_at = nodes.step()
        delay.go_on.set()
        assert not wait(lambda at=held_at: nodes.step() > at, 5), nodes.says()
    assert delayed


def test_an_unpin_that_loses_its_reply_does_not_undo_a_later_pin(lab: Lab):
    nodes = training(unplaced(lab, checkpoint_every_steps=0))
    step = nodes.save()
    nodes.must("checkpoint", "pin", step)
    lose_the_reply(
        nodes,
        ["checkpoint", "unpin", step],
        has_happened=lambda: step not in pinned(nodes),
        meanwhile=lambda: nodes.must("checkpoint", "pin", step),
    )
    assert step in pinned(nodes)


def test_a_resume_that_loses_its_reply_does_not_end_a_later_hold(lab: Lab):
    nodes = training(unplaced(lab))
    nodes.must("hold", "--wait")
    lose_the_reply(
        nodes,
        ["resume"],
        has_happened=lambda: nodes.state() == "training",
        meanwhile=lambda: nodes.must("hold", "--wait"),
    )
    time.sleep(1)
    assert nodes.state() == "held", nodes.says()


def test_the_request_of_a_killed_unpin_does_not_undo_a_later_pin(lab: Lab):
    def pin() -> None:
        nodes.must("checkpoint", "pin", step)

    nodes = training(unplaced(lab, checkpoint_every_steps=0))
    step = nodes.save()
    for nth in range(1, 7):
        pin()
        delay_a_request(nodes, ["checkpoint", "unpin", step], nth, pin)
        assert step in pinned(nodes), nth


def test_the_request_of_a_killed_stop_does_not_undo_a_later_resume(lab: Lab):
    def resume() -> None:
        time.sleep(1)
        states.append(nodes.state())
        nodes.must("resume")

    nodes = training(unplaced(lab))
    states = []
    for nth in range(1, 7):
        delay_a_request(nodes, ["stop"], nth, resume)
        if states[-1] != "training":
            break  # The stop got through in time.
        assert nodes.state() == "training", (nth, nodes.says())
    assert states[0] == "training"


def test_a_save_does_not_believe_a_coordinator_that_has_long_been_cut_off(lab: Lab):
    nodes = switched(lab, checkpoint_every_steps=0)
    nodes.up()
    nodes.must("hold", "--wait")
    nodes.save()
    leader = nodes.status()["leader"]
    stale, other = [it for it in nodes.coordinators if it != leader]
    time.sleep(1)
    nodes.switches.cut([stale], [leader, other])
    nodes.must("resume")
    assert nodes.trains(50), nodes.says()
    nodes.switches.set(*nodes.hosts, store_down=True)
    save = lab.begin("checkpoint", "save", "--durable", "--timeout-s=15", *nodes.access)
    time.sleep(3)
    assert save.poll() is None, "control: the save has ended although the store is down"
    nodes.kill(leader, other)
    assert save.wait(40) != 0, save.communicate()


def test_the_late_first_try_of_an_unpin_deletes_no_pinned_checkpoint(lab: Lab):
    answered, has_held, go_on = collections.Counter(), threading.Event(), threading.Event()

    def gate(is_request: bool, connection: int, piece: bytes) -> None:
        """Delays the first request that follows a status."""
        if not is_request:
            answered[connection] += len(piece)
        elif answered[connection] > 150 and not has_held.is_set():
            has_held.set()
            go_on.wait(120)

    nodes = saving(lab, hosts=["h0", "h1"], parameters=1000, step_ms=50)
    nodes.up()
    nodes.reach_checkpoint(1)
    nodes.must("hold", "--wait")
    step = lab.steps_in(nodes.store)[-1]
    nodes.must("checkpoint", "pin", step)
    lab.end(begin_through(nodes, gate, "checkpoint", "unpin", step), 60)
    assert has_held.is_set()
    nodes.must("checkpoint", "pin", step)
    go_on.set()
    time.sleep(1)
    nodes.must("resume")
    nodes.reach_checkpoint(step + 61)
    assert step in lab.steps_in(nodes.store)
