"""Promise: `spareline stacks` prints "the Python stacks of every thread of a live host, even if it hangs".

Trigger: the script has a pool of 128 threads, as for downloads. One worker hangs in `wait_for_the_license`.
Expected: `spareline stacks` shows that function.
Got: it exits 0 with 100 idle threads of the pool, and without the thread that trains.
Control: a pool of 32.
"""

from guard_lab import *


def case(lab):
    lab.script(
        f"""
from concurrent.futures import ThreadPoolExecutor
pool = ThreadPoolExecutor({32 if CONTROL else 128})
list(pool.map(time.sleep, [0.5] * 128))

def wait_for_the_license():
    if os.path.exists("hang-" + os.environ["SPARELINE_NAME"]):
        note(hangs=True)
        time.sleep(1000)
"""
        + PLAIN.replace("time.sleep(0.05)", "time.sleep(0.05); wait_for_the_license()")
    )
    lab.start("run", "--dir=r", "train.py")
    lab.until_step("r/run.toml", 20)
    name = [
        it["name"]
        for it in json.loads((lab.dir / "r/nodes.json").read_text())
        if it["role"] == "host"
    ][-1]
    (lab.dir / f"hang-{name}").touch()
    need(wait(lab.notes, 10), "it does not hang")
    stacks = lab.ok("stacks", name, "--config=r/run.toml")
    wait(lambda: lab.status("r/run.toml").get("evictions"), 40)
    time.sleep(2)
    print("the evictions:", lab.status("r/run.toml").get("evictions"))
    print(
        "its log names the function:",
        "wait_for_the_license" in (lab.dir / f"r/logs/{name}.log").read_text(),
    )
    if "wait_for_the_license" not in stacks:
        return f"`spareline stacks` shows {stacks.count('most recent call first')} threads, and not the one that hangs"


main(case)
