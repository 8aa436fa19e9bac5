"""Promise: D177. Three calls of `--rotate` replace the credentials, and after the third the old set "opens no connection".

Trigger: the files are root's, and a service's group may read them (mode 0640), as is usual in /etc/spareline.
The coordinator runs as that service's user. Root rotates the folder three times, 30 s apart. It takes root.
Expected: the new operator's key works, and the old one is refused.
Got: each call makes the files mode 0600 and root's alone, so the coordinator cannot read them. It goes on
obeying the old key, and refuses the new one. All three calls report success.
Control: the group and the mode are put back after each call.
"""

from guard_lab import *


def case(lab):
    need(
        lab.as_stranger("spareline", "--version")[0] == 0,
        "the second user cannot run spareline; set SPARELINE_PROGRAM",
    )
    lab.ok("credentials", "keys")
    shutil.copytree(lab.dir / "keys", lab.dir / "leaked")
    share = lambda: subprocess.run(
        "chgrp -R 65534 keys && chmod -R g+rX keys", shell=True, cwd=lab.dir, check=True
    )
    share()
    cluster = Cluster(lab, coordinators=1)
    (data := lab.dir / "data").mkdir()
    os.chown(data, 65534, 65534)
    program = os.environ.get("SPARELINE_PROGRAM") or shutil.which("spareline")
    node = lab.start(
        "--reuid=65534",
        "--regid=65534",
        "--clear-groups",
        program,
        "coordinator",
        "--config=run.toml",
        "--name=c0",
        "--dir=data",
        "--credentials=keys",
        program="setpriv",
    )
    cluster.ok("init", "--credentials=keys")
    for _ in range(3):
        print(lab.ok("credentials", "keys", "--rotate").replace("\n", " "))
        if CONTROL:
            share()
        time.sleep(30)
    print("the status warns of:", lab.status("run.toml", "--credentials=leaked").get("warnings"))
    print(
        "the coordinator's log:",
        *[it for it in node.log.read_text().splitlines() if "credentials" in it][:1],
    )
    new, old = (cluster.cli("hold", f"--credentials={it}") for it in ("keys", "leaked"))
    print("hold with the new key:", new, "\nhold with the old key:", old)
    if old[0] == 0:
        return f"after a whole rotation the old key holds the run, and the new one exits {new[0]}"
    need(new[0] == 0, "neither key works")


main(case)
