"""A run whose folder is copied, moved or on an unusual disk harms no other, and keeps its store."""

import shutil

from cluster import Lab, wait
from cluster.disk import faulty_disk

from .jobs import run, script, stored_weight, succeed
from .shapes import TINY, saved, saving, stopped


def test_training_in_a_copy_of_a_folder_leaves_the_original_alone(lab: Lab):
    a, b = lab.dir / "a", lab.dir / "b"
    lab.run(a, "--checkpoint-every=10", TINY, "--steps=20").must()
    before = lab.steps_in(a / "store")
    shutil.copytree(a, b, symlinks=True)
    lab.run(b, "--new-settings", TINY, "--steps=120", "--lr=0.1")
    assert lab.steps_in(a / "store") == before != []
    lab.run(a, TINY, "--steps=25", seconds=40).must()


def test_a_copy_of_a_cluster_with_its_own_store_leaves_the_originals_alone(lab: Lab):
    original = stopped(saving(lab, store=lab.dir / "store-a"), 20)
    original.terminate(*original.processes)
    before = lab.steps_in(original.store)
    shutil.copytree(original.store, lab.dir / "store-b")
    copy = saving(lab, store=lab.dir / "store-b")  # The nodes' folders stand for their copies.
    copy.start(*copy.coordinators, *copy.hosts)
    wait(lambda: copy.newest("store") >= 70, 20)
    assert lab.steps_in(original.store) == before != []


def test_a_run_whose_folder_was_renamed_does_not_train_without_its_store(lab: Lab):
    a, b = lab.dir / "a", lab.dir / "b"
    lab.run(a, "--set=timeouts.final_save_s=5", TINY, "--steps=10").must()
    a.rename(b)
    ran = lab.run(b, TINY, "--steps=30")
    assert 30 in lab.steps_in(b / "store") or "step 30/30" not in ran.text, ran.text


def test_a_runs_file_gives_no_command_to_another_run_at_its_addresses(lab: Lab):
    old = stopped(saving(lab, "old"), 20)
    old.terminate("c0")
    old_id = lab.checkpoints("--store", old.store)[0]["run"]
    new = saving(lab, "new", seed=5, pin_checkpoint_every_steps=10)
    new.ports = old.ports
    new.write_config()
    saved(new, 20)
    export = lab.export(*old.access)
    assert export.status != 0 or export.metadata["spareline.run"] == old_id
    old.cli("checkpoint", "unpin", 10)
    new.reach_checkpoint(new.step() + 30)
    assert 10 in lab.steps_in(new.store)


def test_a_host_accepts_its_own_new_folder_on_nfs(lab: Lab):
    env, flag = faulty_disk(lab, "nfs", lab.dir / "a")
    flag.touch()
    lab.env |= env
    for folder in ("control", "a"):
        lab.run(lab.dir / folder, TINY, "--steps=3").must()


def test_hosts_restore_and_train_on_full_disks(lab: Lab):
    a = lab.dir / "a"
    lab.run(a, "--set=timeouts.final_save_s=3", TINY, "--steps=10").must()
    env, flag = faulty_disk(lab, "full", a / "nodes/h")
    flag.touch()
    lab.env |= env
    assert "step 20/20" in lab.run(a, TINY, "--steps=20", seconds=90).text


def test_a_relative_store_stays_where_it_is_when_the_script_changes_its_directory(lab: Lab):
    flags = ["--store=checkpoints", "--set=timeouts.final_save_s=5"]
    lab.run(lab.dir / "a", *flags, TINY, "--steps=10", "--chdir", lab.dir / "a").must()
    assert 10 in lab.steps_in(lab.dir / "checkpoints")


def test_a_copy_of_a_folder_that_trains_on_saves_in_its_own_store(lab: Lab):
    first = script(lab, "own_loop", steps=20)
    original = succeed(lab, "--groups 2 --checkpoint-every 10", first).dir
    before = stored_weight(lab, original / "store")
    copy = shutil.copytree(original, lab.dir / "copy")
    status = run(lab, "", script(lab, "own_loop", steps=100, slope=-1), "copy")
    assert lab.export("--store", original / "store", "--step=20").status == 0
    assert (stored_weight(lab, original / "store") == before).all()
    assert status != 0 or (stored_weight(lab, copy / "store") != before).any()
