"""A leader that is cut off from a quarter of the workers keeps leading, although the run cannot train under it.

Promise: B15, B23. All workers are healthy, reach each other, and reach a majority of the coordinators.
Trigger: a proxy in front of the leader holds back the traffic of rank 1 of both groups, 2 of 8 workers.
With --control nothing is cut. With --all every worker is cut off from the leader, and training goes on within 5 s.
Expected: another coordinator leads, and training goes on without a restore.
Got: with `min_groups = 2`, no commit while the cut lasts. With --default-quorum, a restore, and one group stays out.
"""

import re
import threading

from control_lab import *

WATCH_S = int(os.environ.get("WATCH_S", 60))
cut = set()  # (coordinator, worker)


def pump(source, target, key):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if (
                key[1] is None
                and (name := re.search(rb"worker\d", data[:400]))
                and key[2] is source
            ):
                key[1] = name[0].decode()
            elif key[2] is source and key[1] is None and len(data) > 16:
                key[1] = "other"
            while (key[0], key[1]) in cut:
                time.sleep(0.1)
            target.sendall(data)
    while (key[0], key[1]) in cut:
        time.sleep(0.1)
    for it in (source, target):
        with contextlib.suppress(OSError):
            it.shutdown(socket.SHUT_RDWR)


def proxy(name, server, port):
    while True:
        near, _ = server.accept()
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        key = [name, None, near]
        for pair in ((near, far), (far, near)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=(*pair, key), daemon=True).start()


def test(lab):
    for name, address in lab.addresses.items():
        server, port = socket.create_server(("127.0.0.1", int(address.split(":")[1]))), free_port()
        threading.Thread(target=proxy, args=(name, server, port), daemon=True).start()
        lab.spawn(
            name,
            [
                "spareline",
                "coordinator",
                "--config",
                lab.config,
                "--name",
                name,
                "--dir",
                lab.folder(name),
                "--listen",
                f"127.0.0.1:{port}",
            ],
        )
    lab.until("init", lambda: lab.cli("init", timeout=10).returncode == 0, 20)
    workers = [f"worker{it}" for it in range(8)]
    for name in workers:
        host(lab, name)
    if "--spare" in sys.argv:
        host(lab, "worker8", "--spare")
        host(lab, "worker9", "--spare")
    leader = trains(lab, 25)["leader"]
    if not CONTROL:
        cut.update(
            (leader, it)
            for it in workers
            if "--all" in sys.argv or hosts(lab)[it]["slot"]["rank"] == 1
        )
    time.sleep(3)
    first, began = lab.until_status("a leader", lambda it: True)["step"], time.monotonic()
    while time.monotonic() - began < WATCH_S:
        if lab.status().get("step", 0) > first + 10:
            print(
                f"after {time.monotonic() - began + 3:.0f} s the leader was {leader}, and is",
                (it := show(lab, "now"))["leader"],
                "restores:",
                it["restores"],
            )
            return (
                "the run has restored although every worker had the state"
                if it["restores"]
                else None
            )
        time.sleep(0.5)
    status = show(lab, f"after {WATCH_S} s")
    lab.kill(leader)
    after = trains(lab, 5, 30)
    print(
        f"once {leader} is killed, all groups train under {after['leader']}, with {after['restores']} restores"
    )
    return f"no commit for {WATCH_S} s, and {status['leader']} still leads: {status['summary']}"


main(
    Lab(
        groups=2,
        hosts_per_group=4,
        min_groups=1 if "--default-quorum" in sys.argv else 2,
        checkpoint_every_steps=20,
    ),
    test,
)
