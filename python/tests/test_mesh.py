"""Groups of four processes in every layout must end with the weights of a run without faults.

`make test-mesh` sets FULL_FAULTS, for three groups and every fault in every layout.
"""

import os
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from safetensors.torch import load_file
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict
from torch.distributed.fsdp import FSDPModule

import setup_script
import shared_context_script
from cluster import PATIENCE_S, Cluster
from spareline import BatchId, convert
from test_faults import assert_identical

HERE = Path(__file__).parent
EXAMPLE = HERE.parents[1] / "examples/mesh.py"
IS_FULL = "FULL_FAULTS" in os.environ
GROUPS = 3 if IS_FULL else 2
OPTIONS = f"--groups {GROUPS} --hosts-per-group 4 --spares 1 --checkpoint-every 20"
CAN_KEEP_PROCESSES = hasattr(FSDPModule, "reset_iter_state")
NEEDS_NEW_TORCH = pytest.mark.skipif(not CAN_KEEP_PROCESSES, reason="this needs PyTorch 2.16")

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


def pids_of_group(cluster: Cluster, group: int) -> list[int]:
    return [cluster.pids()[cluster.holder(group, rank)] for rank in range(4)]


def lose_and_regain_a_group(cluster: Cluster) -> None:
    cluster.train(groups=GROUPS - 1, steps=1)
    cluster.train(groups=GROUPS)


def kill(cluster: Cluster, group: int, rank: int) -> None:
    before = pids_of_group(cluster, group)
    cluster.send(SIGKILL, cluster.holder(group, rank))
    lose_and_regain_a_group(cluster)
    kept = [old == new for old, new in zip(before, pids_of_group(cluster, group), strict=True)]
    assert kept == [other != rank for other in range(4)] or not CAN_KEEP_PROCESSES


def pause(cluster: Cluster, group: int, rank: int) -> None:
    zombie, wakes_at = cluster.holder(group, rank), time.monotonic() + 40 * IS_FULL
    cluster.send(SIGSTOP, zombie)
    lose_and_regain_a_group(cluster)
    time.sleep(max(0, wakes_at - time.monotonic()))
    cluster.send(SIGCONT, zombie)
    cluster.train(groups=GROUPS)


def hang(cluster: Cluster, group: int, rank: int) -> None:
    order = cluster.out / f"{cluster.holder(group, rank)}.hang"
    order.touch()
    cluster.train(groups=GROUPS - 1)
    if IS_FULL:  # Until the hung rank has been replaced.
        cluster.train(groups=GROUPS)
    order.unlink()
    cluster.train(groups=GROUPS)


def drain(cluster: Cluster, group: int, rank: int) -> None:
    leaver = cluster.holder(group, rank)
    pid = cluster.pids()[leaver]
    cluster.send(SIGTERM, leaver)

    def is_relieved() -> bool:
        # The launcher starts it again, and that process may get the slot before the spare does.
        holder = cluster.holder(group, rank)
        return holder != leaver or cluster.pids().get(leaver) not in (None, pid)

    cluster.until("it had been relieved", is_relieved)
    cluster.train(groups=GROUPS)


def follow_log(
    cluster: Cluster, layout: str, optimizer: str, groups=GROUPS, ranks=4, device="cpu"
) -> dict[str, torch.Tensor]:
    output = cluster.out / "reference.pt"
    torchrun = [
        Path(sys.executable).with_name("torchrun"),
        "--standalone",
        f"--nproc-per-node={ranks}",
    ]
    reference = [
        HERE / "mesh_reference.py",
        cluster.dir,
        output,
        str(groups),
        layout,
        optimizer,
        device,
    ]
    subprocess.run(
        [*torchrun, "--local-addr=127.0.0.1", *reference],
        env=os.environ | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"},
        check=True,
        timeout=PATIENCE_S + len(cluster.log()),
    )
    return torch.load(output)


@pytest.mark.parametrize(
    ("layout", "optimizer", "faults"),
    [
        ("fsdp+tp", "adamw", "kill blackout"),
        ("fsdp+pp", "adamw", "kill hang"),
        ("fsdp+ep", "adamw", "pause drain"),
        ("fsdp", "muon", "kill drain"),
        *([("fsdp+cp", "adamw", "")] if IS_FULL else []),
    ],
)
def test_the_weights_are_those_of_a_run_without_faults(cluster, layout, optimizer, faults):
    script = [HERE / "mesh_script.py", cluster.out, f"--layout={layout}", "--steps=1000000"]
    cluster.launch(OPTIONS, *script, f"--optimizer={optimizer}")
    cluster.train(groups=GROUPS)
    for fault, group, rank in [(kill, 1, 0), (pause, 0, 3), (hang, 1, 2), (drain, 0, 1)]:
        if IS_FULL or fault.__name__ in faults:
            fault(cluster, group, rank)
    assert not cluster.events("restore")
    if IS_FULL or "blackout" in faults:
        cluster.until("a checkpoint was complete", lambda: cluster.events("checkpoint"))
        cluster.black_out()
        cluster.launch(OPTIONS, *script, f"--optimizer={optimizer}")
        cluster.train(groups=GROUPS)
    cluster.stop()
    cluster.command("audit", cluster.dir)
    assert "slower than they could be" not in cluster.output(), "every layout sends buckets early"
    assert_identical(cluster.export(), follow_log(cluster, layout, optimizer))


def test_collectives_work_before_in_and_after_the_loop_also_for_a_replacement(cluster: Cluster):
    dcp.save(setup_script.pretrained()[0].state_dict(), checkpoint_id=cluster.out / "pretrained")
    cluster.launch(OPTIONS, HERE / "setup_script.py", cluster.out)
    cluster.train(groups=GROUPS)
    kill(cluster, group=1, rank=2)

    # A new rank 0 would broadcast another value, so the whole group runs set-up again.
    before = pids_of_group(cluster, 1)
    cluster.send(SIGKILL, cluster.holder(1, rank=0))
    lose_and_regain_a_group(cluster)
    assert not set(before) & set(pids_of_group(cluster, 1))

    cluster.command("stop", "--wait")
    cluster.finish()
    logs = "".join(log.read_text() for log in cluster.dir.glob("logs/h*.log"))
    assert "Traceback" not in logs
    assert not cluster.events("restore")
    saved = setup_script.pretrained().state_dict()
    dcp.load(saved, checkpoint_id=cluster.out / "final")
    assert_identical(saved, cluster.export())
    assert_identical(torch.load(cluster.out / "final.pt"), saved)


@NEEDS_NEW_TORCH
def test_a_new_rank_keeps_its_mates_record_before_the_group_has_met_again(cluster: Cluster):
    """The mate may be the reason why it cannot meet, and be replaced next."""

    def replace(rank: int) -> dist.Store:
        def port() -> str | None:
            held = cluster.out / f"{cluster.pids().get(cluster.holder(1, rank))}.held"
            return held.read_text() if held.exists() else None

        cluster.send(SIGKILL, cluster.holder(1, rank))
        return dist.TCPStore("127.0.0.1", int(cluster.until("a new process waited", port)))

    options = "--groups 2 --hosts-per-group 2 --spares 2 --coordinators 1"
    cluster.launch(options, HERE / "records_script.py", cluster.out)
    cluster.train(groups=2)
    (hold := cluster.out / "hold").touch()
    store = replace(0)
    cluster.until("it had the record", lambda: store.check(["setup-record/1"]))
    replace(1)
    hold.unlink()
    cluster.train(groups=2)
    assert not any("must run set-up" in it.read_text() for it in cluster.dir.glob("logs/h*.log"))


@pytest.mark.parametrize("set_up", ["secret", "large"])
def test_the_drain_of_a_rank_whose_set_up_cannot_be_repeated_ends(cluster: Cluster, set_up: str):
    options = "--groups 2 --min-groups 2 --hosts-per-group 2 --spares 1"
    cluster.launch(options, HERE / "drain_script.py", set_up)
    cluster.train(groups=2)
    # Two processes start over meanwhile, one after the other.
    cluster.command("drain", "--wait", cluster.holder(1, 0))
    cluster.train(groups=2)
    assert not cluster.events("restore")


def test_the_status_says_why_such_a_rank_cannot_leave_the_only_group(cluster: Cluster):
    cluster.launch("--groups 1 --hosts-per-group 2 --spares 1", HERE / "drain_script.py", "secret")
    cluster.train(groups=1)
    cluster.command("drain", cluster.holder(0, 0))
    cluster.until("it warns", lambda: "the only group" in str(cluster.status().get("warnings")))


def test_groups_that_the_loop_makes_work_after_a_rank_is_replaced(cluster: Cluster):
    options = "--groups 1 --hosts-per-group 2 --spares 1"
    cluster.launch(options, HERE / "late_groups_script.py", cluster.out, "cpu")
    cluster.finish()
    assert (cluster.out / "killed").exists() and len(cluster.log()) == 5


AT_RATE_0 = f"""
import runpy, sys
from torch.optim.optimizer import register_optimizer_step_post_hook as after_step
from torch.optim.optimizer import register_optimizer_step_pre_hook as before_step
before_step(lambda it, *_: it.param_groups[0].update(lr=0.0))
after_step(lambda it, *_: it.param_groups[0].update(lr=0.01))
sys.path.insert(0, "{EXAMPLE.parent}")
runpy.run_path("{EXAMPLE}", run_name="__main__")
"""


@pytest.mark.e2e
def test_a_checkpoint_moves_between_layouts_and_formats(tmp_path: Path):
    """A step at a learning rate of 0 changes no weight, so both runs must end alike."""
    exports, origin = [], ""
    (frozen := tmp_path / "at_rate_0.py").write_text(AT_RATE_0)
    for layout, ranks, script, steps in [("fsdp+tp", 4, EXAMPLE, 1), ("fsdp+pp", 2, frozen, 2)]:
        (tmp_path / layout).mkdir()
        with closing(Cluster(tmp_path / layout)) as cluster:
            options = f"--groups 1 --hosts-per-group {ranks} --spares 0 {origin}"
            cluster.launch(options, script, f"--layout={layout}", f"--steps={steps}", "--lr=0.01")
            cluster.finish()
            exports.append(cluster.export())
            export, store = cluster.out / "all.safetensors", cluster.dir / "store"
            cluster.command("checkpoint", "export", export, "--store", store, "--optimizer")
            origin = f"--from-store {store}"
    assert_identical(*exports)

    model = nn.ModuleDict({"head": nn.Linear(32, 256)})
    optimizer = torch.optim.AdamW(model.parameters())
    weights, moments = get_state_dict(model, optimizer)
    convert.to_dcp(export, tmp_path / "dcp")
    loaded = {"model": weights, "optimizer": {"state": moments["state"]}}
    dcp.load(loaded, checkpoint_id=tmp_path / "dcp", no_dist=True)
    assert model.head.weight.equal(exports[0]["head.weight"])
    ours = optimizer.state[model.head.bias]
    assert ours["step"] == 2 and ours["exp_avg"].equal(
        load_file(export)["optimizer.head.bias.exp_avg"]
    )

    convert.to_hugging_face(export, tmp_path / "hf", file_bytes_max=40_000)
    weights = {name: torch.empty_like(tensor) for name, tensor in exports[0].items()}
    dcp.load(weights, storage_reader=dcp.HuggingFaceStorageReader(tmp_path / "hf"), no_dist=True)
    assert_identical(weights, exports[0])
    assert len(list(tmp_path.glob("hf/*.safetensors"))) > 1


def test_context_parallelism_without_a_name_is_refused(cluster: Cluster):
    cluster.launch("--groups 1 --hosts-per-group 4 --spares 0", HERE / "unnamed_context_script.py")
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert "exchange activations, as for context parallelism" in cluster.output()


def test_context_parallelism_over_all_of_fsdps_ranks_is_refused(cluster: Cluster):
    cluster.launch("--groups 1 --hosts-per-group 2 --spares 0", shared_context_script.__file__)
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert "exchange activations, as for context parallelism" in cluster.output()


@pytest.mark.parametrize(
    ("layout", "words"),
    [
        ("all-to-all", "Run(data_parallel="),
        ("all-to-all before the model", "Run(data_parallel="),
        ("between the layers", "Run(data_parallel="),
        ("stages", "their gradients for it differ"),
        ("identical stages", "they are stages of a pipeline"),
    ],
)
def test_a_layout_that_looks_like_another_is_refused(cluster: Cluster, layout: str, words: str):
    cluster.launch("--groups 1 --hosts-per-group 2 --spares 0", HERE / "layouts_script.py", layout)
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert words in cluster.output()


def test_experts_may_span_all_ranks(cluster: Cluster):
    script = HERE.parents[1] / "examples" / "mesh.py"
    options = "--groups 1 --hosts-per-group 2 --spares 0"
    cluster.launch(options, script, "--layout", "fsdp+ep", "--steps", "2")
    cluster.finish()


def test_stages_may_tie_a_weight(cluster: Cluster):
    options = "--groups 1 --hosts-per-group 2 --spares 0"
    cluster.launch(options, HERE / "layouts_script.py", "tied stages")
    cluster.finish()
    assert cluster.export().keys() == {"weight", "bias"}


def test_context_parallelism_over_all_ranks_trains_once_it_is_declared(cluster: Cluster):
    options = "--groups 1 --hosts-per-group 2 --spares 0"
    cluster.launch(options, shared_context_script.__file__, "said")
    model, optimizer = shared_context_script.build()
    for step in range(3):
        optimizer.zero_grad()
        model(shared_context_script.load(BatchId(0, step, 0, 1, 1, 0))).backward()
        optimizer.step()
    cluster.finish()
    torch.testing.assert_close(cluster.export(), dict(model.state_dict()))
