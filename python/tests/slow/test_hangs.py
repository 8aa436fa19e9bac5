"""A hang in the script, or a port that stands still, holds the run up only for a while."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Lab
from cluster.network import ip

from .drills import drill
from .one_weight import BOTH, goes_on_after_the_hang, start

THREE = "--groups 3 --min-groups 2 --spares 1"
LIMITS = " ".join(f"--set timeouts.{it}_s=5" for it in ("no_peers", "user_code", "load_batch"))


def test_a_hang_in_the_first_evaluation_is_left_behind(lab: Lab):
    """One host of three hangs inside run.evaluating()."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=100_000):
            model(batch).sum().backward()
            commit = run.step()
            if commit and commit.step >= 300 and run.is_main and once("hung"):
                with run.evaluating():
                    time.sleep(3600)
    """
    goes_on_after_the_hang(start(lab, THREE, body), 45)


def test_a_hang_in_the_loader_of_a_check_is_left_behind(lab: Lab):
    """One host of three hangs while it loads another group's batch for a check."""
    body = """
        spareline.skip_checks("hidden-state", "unsaved-variables")
        run = spareline.Run(model, optimizer)

        def load(batch_id):
            is_foreign = batch_id.batch >= 100 and batch_id.group != run.group
            if name == "h1" and is_foreign and once("hung"):
                time.sleep(3600)
            return torch.ones(1)

        for batch in run.batches(load, steps=100_000):
            model(batch).sum().backward()
            run.step()
    """
    goes_on_after_the_hang(start(lab, f"{THREE} --set checks.sample_share=0.1", body), 45)


def test_a_lone_group_that_hangs_is_replaced(lab: Lab):
    """The only group hangs once in a pass. The timeouts that could bound the wait are 5 s."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=100_000):
            if run.current_step == 30 and once("hung"):
                time.sleep(3600)
            model(batch).sum().backward()
            run.step()
    """
    options = f"--groups 1 --spares 1 --checkpoint-every 10 {LIMITS}"
    goes_on_after_the_hang(start(lab, options, body), 90)


def test_groups_that_all_hang_are_replaced(lab: Lab):
    """Both groups hang once in the same pass. The timeouts that could bound the wait are 5 s."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=100_000):
            if run.current_step == 30 and once(f"hung-{run.group}"):
                once("hung")
                time.sleep(3600)
            model(batch).sum().backward()
            run.step()
    """
    options = f"{BOTH} --spares 2 --checkpoint-every 10 {LIMITS}"
    goes_on_after_the_hang(start(lab, options, body), 90)


@pytest.mark.parametrize(("mbit", "queue"), [(1, 0), (0.5, 100)], ids=["dead", "slow"])
def test_a_host_with_a_bad_port_for_gradients_of_4_mb_is_left_behind(lab: Lab, mbit, queue):
    body = """
        os.environ["GLOO_SOCKET_IFNAME"] = f"data{name[1:]}"
        model = torch.nn.Linear(1, 1_000_000, bias=False)
        torch.nn.init.zeros_(model.weight)
        run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1.0))
        for batch in run.batches(ones, steps=1_000_000):
            model(batch).sum().backward()
            commit = run.step()
            if commit and commit.step >= 100 and name == "h1" and once("hung"):
                os.system(f"sh {folder}/../cut.sh")
    """
    ip("link set lo mtu 1500")
    for it in range(4):
        ip(f"link add data{it} type veth peer name end{it}")
        ip(f"addr add 10.9.{it}.1/24 dev data{it}", f"link set data{it} up", f"link set end{it} up")
    # All of these addresses are local, so their packets pass `lo`.
    (lab.dir / "cut.sh").write_text(f"""
        set -e
        tc qdisc add dev lo root handle 1: htb default 0
        tc class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit
        tc qdisc add dev lo parent 1:1 pfifo limit {queue}
        tc filter add dev lo parent 1: protocol ip u32 match ip src 10.9.1.1 flowid 1:1
        tc filter add dev lo parent 1: protocol ip u32 match ip dst 10.9.1.1 flowid 1:1
        touch {lab.dir}/cut
    """)
    goes_on_after_the_hang(start(lab, THREE, body), 90)
    assert (lab.dir / "cut").exists()


def test_of_two_groups_the_one_that_reaches_no_other_host_is_replaced(lab: Lab):
    def groups_at_end(attempt: int) -> int:
        where = f'target = "g{attempt % 2}", from = "all-hosts"'
        fault = f'fault = [{{ at_s = 3, do = "isolate", {where} }}]'
        return drill(lab, f"drill-{attempt}", "run.seconds = 40", fault)[1]["groups_at_end"]

    # A leader that guessed would be right in half of them.
    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(groups_at_end, range(8))) == [2] * 8
