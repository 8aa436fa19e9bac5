"""A job that ends with status 0 has stopped where it was to, and saved its model."""

import pytest

from cluster import Lab

from .loops import Loop, check
from .one_weight import BOTH, finish, start, trains_or_fails

SAVES = {
    "main-dies-in-last-evaluation": Loop(
        body="""
        PASS
        if commit and commit.step == lab.STEPS and run.is_main:
            with run.evaluating():
                time.sleep(3)
                if lab.first_time("evaluation"):
                    lab.die()
        """,
        may_fail="any",
        attempts=2,
    ),
    "main-dies-while-saving": Loop(
        after="""
        if run.is_main and lab.first_time("save"):
            lab.die()
        lab.save(run, model)
        """,
        may_fail="any",
        attempts=2,
    ),
    "resume-after-failed-save": Loop(
        after="""
        if run.is_main and lab.first_time("save"):
            raise OSError("no space left on device")
        lab.save(run, model)
        """,
        may_fail="any",
        attempts=2,
    ),
    "last-evaluation-raises": Loop(
        body="""
        PASS
        if commit and commit.step == lab.STEPS and run.is_main:
            with run.evaluating():
                raise ValueError("a bug in the evaluation")
        """,
        may_fail="must",
    ),
}


@pytest.mark.parametrize("name", SAVES)
def test_a_fault_at_the_end_loses_no_model_in_silence(lab: Lab, name: str):
    check(lab, SAVES[name])


STOPS = {
    "stop-is-lost": Loop(
        body="""
        PASS
        if commit and commit.step == 10 and run.is_main_group:
            run.stop()
        """,
        kills=[(0, 11)],
    ),
}


@pytest.mark.parametrize("name", STOPS)
def test_a_stop_outlives_the_main_group(lab: Lab, name: str):
    check(lab, STOPS[name])


def test_a_stop_in_an_evaluation_outlives_its_caller(lab: Lab):
    """The main host calls run.stop() after step 10, and dies two seconds later."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=40):
            model(batch).sum().backward()
            commit = run.step()
            if commit and commit.step == 10 and run.is_main:
                with run.evaluating():
                    run.stop()
                    time.sleep(2)
                    {then}
    """
    assert finish(start(lab, BOTH, body.format(then="pass"), "control")) == (0, -10.0)
    dies = "once('killed') and os.kill(os.getpid(), 9)"
    trains_or_fails(start(lab, BOTH, body.format(then=dies)), -10.0)


def test_a_kill_after_the_loop_loses_no_model_in_silence(lab: Lab):
    """The main host dies once, after the loop and before it has saved the model."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=10):
            model(batch).sum().backward()
            run.step()
        if run.is_main and once("killed"):
            os.kill(os.getpid(), 9)
    """
    trains_or_fails(start(lab, BOTH, body), -10.0)
