"""Promise: B3. The parameters equal a replay of the log.
Trigger: one bit of one worker's `grad` flips between `backward()` and `run.step`. It is flipped from
    outside, through /proc/PID/mem. The script never reads the gradient.
Expected: the damage is caught, and every weight moves by the rate times its true gradient.
Got: the step commits with the damaged gradient.
"""

from record_lab import *

BODY = """
run = spareline.Run(model, optimizer, on_step=on_step)
def train_step(batch):
    (loss := 3 * model(torch.arange(8.0) / 64 + run.current_step / 1024 + 1).sum()).backward()
    if has(f"wait-{run.current_step}", "all"):
        note("waiting")
        while not has("go", "all"):
            time.sleep(0.01)
    time.sleep(0.2)
    run.step(loss)
run.train(train_step, loader, steps=5000)
"""


def flip(pid, pattern):
    count = 0
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for fields in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            if fields[1] == "rw-p" and fields[5:] in ([], ["[heap]"]):
                start, end = (int(it, 16) for it in fields[0].split("-"))
                with contextlib.suppress(OSError):
                    data, at = os.pread(memory.fileno(), end - start, start), -1
                    while (at := data.find(pattern, at + 1)) >= 0:
                        count += os.pwrite(
                            memory.fileno(), bytes([pattern[3] ^ 0x80]), start + at + 3
                        )
    return count


def case(folder, is_control):
    lab = small_run(folder, is_control, BODY)
    reach(lab, 10)
    lab.order("all", f"wait-{(step := lab.told + 8)}")
    assert until(lambda: len(said(lab, "waiting")) == 2, 30)
    gradient = [3 * (i / 64 + step / 1024 + 1) for i in range(8)]
    assert is_control or flip(lab.pids["m1-0"], struct.pack("8f", *gradient))
    lab.order("all", "go")
    reach(lab, step + 5)
    weights = {e["step"]: e["weights"][0] for e in said(lab, "applied")}
    got = (weights[step - 1] - weights[step]) * 1000
    return verdict(
        abs(got - gradient[0]) > 0.01,
        f"step {step} applied {got:.3f} for a gradient of {gradient[0]:.3f}; "
        f"evictions: {len(lab.status['evictions'])}",
    )


main(case)
