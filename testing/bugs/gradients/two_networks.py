"""Three groups and a spare, each in a network namespace with two interfaces. Run it under `unshare -n`.

Spareline's own connections use `ctl`. GLOO_SOCKET_IFNAME names the interface for the gradients.
The interface that Gloo uses then loses all packets on one host. Prints the commits that follow.

    two_networks.py ctl|data SECONDS
"""

import json
import subprocess
import sys
import time
from itertools import pairwise

from lab import HERE, PROGRAM, Lab

interface, patience_s = sys.argv[1], float(sys.argv[2])
processes = []


def ip(words, inside=None):
    enter = ["nsenter", "-n", "-t", str(inside.pid)] if inside else []
    subprocess.run([*enter, "ip", *words.split()], check=True)


def spawn(lab, name, command, **env):
    env |= {"SPARELINE_NAME": name, "SPARELINE_DOMAIN": name, "SPARELINE_MACHINE": name}
    env |= {"SPARELINE_DIR": str(lab.dir / "nodes" / name)}
    env |= {"SPARELINE_HISTORY": str(lab.dir / f"history/{name}.jsonl")}
    with open(lab.out / "output", "a") as log:
        command = list(map(str, command))
        processes.append(subprocess.Popen(command, env=lab.env | env, stdout=log, stderr=log))
    return processes[-1]


with Lab(SPARELINE_COORDINATORS="c0=10.1.0.254:7400", SPARELINE_INSECURE_NETWORK="true") as lab:
    try:
        (lab.dir / "history").mkdir(parents=True)
        ip("link set lo up")
        for number, network in enumerate(["ctl", "data"], 1):
            ip(f"link add {network} type bridge")
            ip(f"addr add 10.{number}.0.254/24 dev {network}")
            ip(f"link set {network} up")
        store = f"--store={lab.dir / 'store'}"
        lab.launcher = spawn(
            lab, "c0", [PROGRAM, "coordinator", store, "--set=groups=3", "--set=min_groups=1"]
        )
        subprocess.run([PROGRAM, "init"], env=lab.env, check=True, capture_output=True, timeout=60)
        for index in range(4):
            machine = spawn(lab, f"m{index}", ["unshare", "-n", "sleep", "900"])
            time.sleep(0.3)
            ip("link set lo up", machine)
            for number, network in enumerate(["ctl", "data"], 1):
                ip(f"link add {network}{index} type veth peer name {network} netns {machine.pid}")
                ip(f"link set {network}{index} master {network} up")
                ip(f"addr add 10.{number}.0.{index + 1}/24 dev {network}", machine)
                ip(f"link set {network} up", machine)
            script = [sys.executable, HERE / "plain.py", lab.out, "sgd"]
            slot = f"g{index}r0" if index < 3 else "spare"
            enter = ["nsenter", "-n", "-t", machine.pid]
            spawn(
                lab, f"h{index}", enter + script, GLOO_SOCKET_IFNAME=interface, SPARELINE_SLOT=slot
            )
        lab.train(3, 20)
        ip(f"link set {interface}1 nomaster")
        step = lab.step()
        time.sleep(patience_s)
        times = [each["t"] for each in lab.commits() if each["step"] >= step] + [time.time()]
        gaps = [round(b - a, 1) for a, b in pairwise(times)]
        status = subprocess.run([PROGRAM, "status"], env=lab.env, capture_output=True, text=True)
        found = {"commits": len(gaps) - 1, "longest": max(gaps), "status": status.stdout}
        print(json.dumps(found | {"stalls": [gap for gap in gaps if gap > 5]}))
    finally:
        for process in processes:
            process.kill()
            process.wait()
