"""`checkpoint list`, `verify` and `export` give what is stored, or fail."""

import shutil
import stat
import time

from cluster import Lab
from cluster.disk import faulty_disk

from .shapes import (
    STATEFUL,
    TINY,
    hold_and_save,
    rewound,
    saved,
    saving,
    stopped,
    storeless,
    training,
    unplaced,
)


def test_list_denies_no_pin_while_the_coordinators_are_down(lab: Lab):
    def pins() -> dict[int, bool | None]:
        return {it["step"]: it.get("pinned") for it in nodes.checkpoints()}

    nodes = training(unplaced(lab))
    step = nodes.save()
    nodes.must("checkpoint", "pin", step)
    assert pins()[step]
    nodes.kill(*nodes.coordinators)
    assert pins().get(step) is not False


def test_verify_fails_for_a_checkpoint_whose_only_store_is_gone(lab: Lab):
    nodes = saved(saving(lab, pin_checkpoint_every_steps=10), 40)
    hold_and_save(nodes)
    nodes.must("checkpoint", "verify")
    shutil.rmtree(nodes.store)
    assert nodes.cli("checkpoint", "verify", "--step=10").status != 0


def test_verify_fails_for_a_damaged_checkpoint_that_leaves_the_disks_meanwhile(lab: Lab):
    nodes = saved(saving(lab, pin_checkpoint_every_steps=10), 20)
    hold_and_save(nodes)
    shard = next(nodes.store.glob(f"*/step-{20:012}/*.safetensors"))
    shard.write_bytes(shard.read_bytes()[:-1] + b"?")
    verify = ["checkpoint", "verify", "--step=20", *nodes.access]
    # With the run's address, this would have the copy repaired.
    control = lab.cli("checkpoint", "verify", "--step=20", "--store", nodes.store)
    assert control.status == 1
    # For this command alone, the store is slow enough for the run to save two more checkpoints.
    env, flag = faulty_disk(lab, "hung", nodes.store)
    flag.touch()
    slow = lab.begin(*verify, env=env)
    time.sleep(1)
    nodes.must("resume")
    nodes.reach_checkpoint(50)
    flag.unlink()
    assert slow.wait(30) != 0, slow.communicate()
    assert 20 in lab.steps_in(nodes.store)


def test_export_gives_no_older_checkpoint_for_one_whose_manifest_is_damaged(lab: Lab):
    nodes = stopped(saving(lab), 20)
    newest = lab.steps_in(nodes.store)[-1]
    manifest = next(nodes.store.glob(f"*/step-{newest:012}/manifest.json"))
    manifest.write_bytes(manifest.read_bytes()[:-5])
    assert lab.export("--store", nodes.store).status != 0


def test_export_gives_no_abandoned_weights_for_a_flipped_bit_in_the_runs_record(lab: Lab):
    nodes, record = rewound(lab)
    nodes.terminate("c0")
    sound = record.read_bytes()
    assert b'"to":10' in sound
    record.write_bytes(sound.replace(b'"to":10', b'"to":30'))
    export = lab.export("--store", nodes.store)
    assert export.status != 0 or export.metadata["spareline.step"] == "10"


def test_export_does_not_leave_out_a_submodule_that_is_called_optimizer(lab: Lab):
    if lab.run("a", TINY, "--steps=3", "--attribute=optimizer").status == 0:
        export = lab.export("--store", lab.dir / "a/store")
        assert export.status != 0 or len(export.tensors) == 4


def test_export_has_an_optimizers_entries_that_are_no_tensors(lab: Lab):
    lab.run("a", STATEFUL, "contiguous", "--steps=3").must()
    status, metadata, tensors = lab.export("--store", lab.dir / "a/store", "--optimizer")
    assert status == 0
    assert "optimizer.0.weight.variance" in tensors
    is_in_metadata = any("optimizer.0.weight" in text for text in metadata.values())
    assert "optimizer.0.weight.step" in tensors or is_in_metadata


def others_rights_to_an_export(lab: Lab, *where: object) -> int:
    lab.cli("checkpoint", "export", "model.safetensors", *where, umask=0o077).must()
    return stat.S_IMODE((lab.dir / "model.safetensors").stat().st_mode) & 0o077


def test_an_export_from_the_store_follows_the_umask(lab: Lab):
    assert not others_rights_to_an_export(lab, "--store", stopped(saving(lab), 10).store)


def test_an_export_from_the_hosts_follows_the_umask(lab: Lab):
    nodes = storeless(lab, checkpoint_every_steps=5)
    nodes.up(step=15)
    assert not others_rights_to_an_export(lab, *nodes.access)
