"""A loop that depends on more than its state gives plain PyTorch's weight, or fails."""

from cluster import Lab, wait

from .one_weight import BOTH, finish, last_step, start, trains_or_fails


def test_a_counter_that_a_schedule_reads_gives_no_wrong_weight(lab: Lab):
    """A loop's own counter, which a LambdaLR reads. There is no fault."""
    body = """
        iteration = 0
        scheduler = torch.optim.lr_scheduler.LambdaLR(
            optimizer, lambda _: 1.0 if iteration < 10 else 0.5
        )
        run = spareline.Run(model, optimizer, state={"scheduler": scheduler})
        for batch in run.batches(ones, steps=20):
            iteration += 1
            model(batch).sum().backward()
            run.step()
    """
    trains_or_fails(start(lab, BOTH, body), -15.0)


def test_a_counter_that_weighs_the_loss_gives_no_wrong_weight(lab: Lab):
    """`global_step += 1` after run.step, and a loss whose weight follows it. There is no fault."""
    body = """
        run = spareline.Run(model, optimizer)
        global_step = 0
        for batch in run.batches(ones, steps=20):
            loss = model(batch).sum()
            if global_step >= 10:
                loss = loss * 0.5
            loss.backward()
            run.step()
            global_step += 1
    """
    trains_or_fails(start(lab, BOTH, body), -15.0)


def test_a_hook_is_not_registered_twice(lab: Lab):
    """A correct script that registers a hook once. No check may register it again."""
    body = """
        {skip}
        run = spareline.Run(model, optimizer)
        hooked = []

        def remember(layers, layer):
            layers.append(layer)

        def halve_later(grad):
            return grad * 0.5 if run.current_step > 20 else grad

        for batch in run.batches(ones, steps=30):
            is_due = run.current_step >= 10 and "weight" not in hooked
            if is_due:
                model.weight.register_hook(halve_later)
            model(batch).sum().backward()
            run.step()
            if is_due:
                remember(hooked, "weight")
    """
    skip = 'spareline.skip_checks("hidden-state")'
    assert finish(start(lab, BOTH, body.format(skip=skip), "control")) == (0, -25.0)
    trains_or_fails(start(lab, BOTH, body.format(skip="")), -25.0)


def test_a_value_that_is_set_before_a_kill_is_not_lost_in_silence(lab: Lab):
    """It is set once, at step 10, and matters from step 20 on. One host dies between."""
    body = """
        run = spareline.Run(model, optimizer)
        scale = 1.0
        for batch in run.batches(ones, steps=30):
            if run.current_step == 10:
                scale = 0.5
            loss = model(batch).sum()
            if run.current_step > 20:
                loss = loss * scale
            loss.backward()
            commit = run.step()
            if commit and commit.step == 15 and once("killed"):
                os.kill(os.getpid(), 9)
    """
    trains_or_fails(start(lab, BOTH, body), -25.0)


def test_a_rate_that_follows_the_world_size_gives_no_wrong_weight(lab: Lab):
    """A rate that is scaled by WORLD_SIZE, as under torchrun with two processes."""
    body = """
        optimizer.param_groups[0]["lr"] = 0.5 * int(os.environ["WORLD_SIZE"])
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=10):
            model(batch).sum().backward()
            run.step()
    """
    trains_or_fails(start(lab, BOTH, body), -10.0)


def test_a_break_in_the_main_process_is_not_ignored(lab: Lab):
    """Early stopping by `break`, in a loop that calls next(). A `for` loop is refused for that."""
    body = """
        run = spareline.Run(model, optimizer)
        batches = run.batches(ones, steps=40)
        while True:
            batch = next(batches, None)
            if batch is None:
                break
            model(batch).sum().backward()
            commit = run.step()
            if commit and run.is_main and commit.step == 10:
                break
    """
    trains_or_fails(start(lab, "--groups 2 --spares 1", body), -10.0)


def test_a_script_that_is_edited_before_a_restart_gives_no_wrong_weight(lab: Lab):
    """The script's file is edited while the run goes on, and one host is then restarted."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=30):
            (model(batch).sum() * 1.0).backward()
            commit = run.step()
            if commit and commit.step == 10 and once("reached"):
                while not os.path.exists(f"{folder}/edited"):
                    time.sleep(0.02)
                os.kill(os.getpid(), 9)
    """
    cluster = start(lab, BOTH, body)
    cluster.until("step 10", (cluster.out / "reached").exists)
    script = cluster.out / "train.py"
    script.write_text(script.read_text().replace("* 1.0)", "* 2.0)"))
    (cluster.out / "edited").touch()
    # A host with other code may be refused, and the run then waits for its quorum.
    if wait(lambda: last_step(cluster) > 11 or cluster.launcher.poll() is not None, 60):
        trains_or_fails(cluster, -30.0)
