"""`--from-store` from an unsharded run into a sharded one crashes every worker, if `state` has an average of the weights.

Promise: D36. `--from-store` continues `state`, and "tensors are matched by name in any layout" (docs/PYTORCH.md:169-170).
Trigger: a run with one rank and no FSDP2 keeps an EMA in `state`. It is continued with two ranks under FSDP2, where the
EMA is made of DTensors. In the control, the first run is sharded too, over three ranks.
Expected: the new run trains on. Got: "got mixed torch.Tensor and DTensor" on every worker, until the run halts.
"""

from ops_lab import *


def case(lab):
    lab.script("""
        from torch.distributed.fsdp import fully_shard

        if is_sharded := sys.argv[1] != "1":
            spareline.init_process_group("gloo")
        torch.manual_seed(0)
        model = nn.Sequential(nn.Linear(4, 6), nn.Tanh(), nn.Linear(6, 6))
        loader = DataLoader(TensorDataset(torch.randn(96, 4), torch.randn(96, 6)), batch_size=4)
        if is_sharded:
            fully_shard(model)
        ema = {name: it.detach().clone() for name, it in model.named_parameters()}

        def on_step(commit):
            for name, it in model.named_parameters():
                ema[name].lerp_(it.detach(), 0.1)

        run = spareline.Run(model, torch.optim.AdamW(model.parameters(), 0.01), state=dict(ema=ema), on_step=on_step)

        def step(batch):
            (loss := (model(batch[0]) - batch[1]).square().mean()).backward()
            run.step(loss)

        run.train(step, loader, steps=int(sys.argv[2]))
    """)
    ranks = 3 if CONTROL else 1
    lab.ok("run", "--dir=r", "--groups=1", "--hosts-per-group", ranks, "train.py", ranks, 3)
    status, text = lab.cli(
        "run",
        "--dir=new",
        "--groups=1",
        "--hosts-per-group=2",
        "--from-store=r/store",
        "train.py",
        2,
        6,
        seconds=90,
    )
    errors = [it for it in text.splitlines() if "Error" in it]
    print(
        f"exit {status} (124: still running after 90 s); {text.count('is restarted')} restarts; {errors[:1]}"
    )
    if status != 0:
        need("mixed torch.Tensor and DTensor" in text, text[-1500:])
        return "the sharded run cannot load the EMA of the unsharded one, and commits no step"


main(case)
