"""A cluster of real `spareline coordinator` and `spareline launch` processes, with faults.

Each machine has its own network namespace, inside one private set of namespaces, so no packet
leaves and no process outlives the script. It needs `unshare`, `nsenter`, `setpriv`, `ip` and `cc`.

A power cut is modelled by a small preloaded library. At each fsync it keeps a copy of the file, or
of the folder's listing. `Lab.power_cut` kills the machine and rebuilds its disk from those copies.
The same library can make a disk slow, make its fsync fail, or make every call on it hang or fail.
"""

import contextlib
import fcntl
import http.client
import json
import os
import random
import shutil
import signal
import stat
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

now = time.monotonic
PORT, HTTP = 7400, 8400  # Private to each namespace.
os.environ["PATH"] += ":/usr/sbin:/sbin"
os.environ.update(OMP_NUM_THREADS="1", PYTHONDONTWRITEBYTECODE="1")
QUICK = os.environ.get("SPARELINE_PROGRAM") or "spareline"

SHIM = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static void key_of(int fd, char *out) {
  struct stat s; long g = 0; fstat(fd, &s); ioctl(fd, FS_IOC_GETVERSION, &g);
  sprintf(out, "%lu-%u", s.st_ino, (unsigned)g);
}
static int keep(int fd) {
  const char *root = getenv("LAB_ROOT");
  char link[64], path[1024], key[64], a[1200], b[1300], c[1300];
  sprintf(link, "/proc/self/fd/%d", fd);
  ssize_t n = readlink(link, path, sizeof path - 1);
  if (!root || n < 0) return syscall(SYS_fsync, fd);
  path[n] = 0; sprintf(a, "%s/disks/", root);
  if (strncmp(path, a, strlen(a))) return 0;
  char disk[64]; sscanf(path + strlen(a), "%63[^/]", disk);
  struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t);
  int ms = 0, error = 0; sprintf(a, "%s/control/%s", root, disk);
  FILE *f = fopen(a, "re"); if (f) { if (fscanf(f, "%d %d", &ms, &error)) {} fclose(f); }
  if (error) { errno = error; return -1; }
  char stamp[32]; sprintf(stamp, "%012ld%09ld", t.tv_sec, t.tv_nsec);
  key_of(fd, key); sprintf(a, "%s/synced/%s", root, key); mkdir(a, 0700);
  sprintf(b, "%s/.%s", a, stamp); sprintf(c, "%s/%s", a, stamp);
  int out = open(b, O_WRONLY | O_CREAT | O_CLOEXEC, 0600), in = open(link, O_RDONLY | O_CLOEXEC);
  struct stat s; fstat(fd, &s);
  if (S_ISDIR(s.st_mode)) {
    DIR *d = fdopendir(in); struct dirent *e;
    while (d && (e = readdir(d))) {
      if (!strcmp(e->d_name, ".") || !strcmp(e->d_name, "..")) continue;
      if (e->d_type != DT_DIR && e->d_type != DT_REG) continue;
      if (!strcmp(e->d_name, "spareline.lock")) { dprintf(out, "f none %s\n", e->d_name); continue; }
      int child = openat(in, e->d_name, O_RDONLY | O_CLOEXEC); if (child < 0) continue;
      key_of(child, key); close(child);
      dprintf(out, "%c %s %s\n", e->d_type == DT_DIR ? 'd' : 'f', key, e->d_name);
    }
    if (d) closedir(d);
  } else { while (sendfile(out, in, 0, 1 << 26) > 0) {} close(in); }
  close(out);
  usleep(1000 + (ms ? ms * 500 + t.tv_nsec / 7 % (ms * 500) : 0));
  rename(b, c);
  DIR *d = opendir(a); struct dirent *e;
  while (d && (e = readdir(d)))
    if (e->d_name[0] != '.' && strcmp(e->d_name, stamp) < 0) unlinkat(dirfd(d), e->d_name, 0);
  if (d) closedir(d);
  return 0;
}
/* While `dead/DISK` exists, each call on that disk hangs, or fails with the number in that file. */
static int is_dead(int fd, const char *name) {
  const char *root = getenv("LAB_ROOT");
  char path[1024], a[1200], disk[64], text[16] = ""; int before = errno;
  if (!root) return 0;
  sprintf(a, "%s/dead", root);
  if (access(a, F_OK)) { errno = before; return 0; }
  if (name && name[0] == '/' && sscanf(name, "/proc/self/fd/%d", &fd) != 1) snprintf(path, sizeof path, "%s", name);
  else { sprintf(a, "/proc/self/fd/%d", fd); ssize_t n = readlink(a, path, sizeof path - 1); path[n < 0 ? 0 : n] = 0; }
  sprintf(a, "%s/disks/", root);
  if (!strncmp(path, a, strlen(a)) && sscanf(path + strlen(a), "%63[^/]", disk) == 1) {
    sprintf(a, "%s/dead/%s", root, disk);
    for (int f; (f = syscall(SYS_openat, AT_FDCWD, a, O_RDONLY | O_CLOEXEC)) >= 0; usleep(50000)) {
      syscall(SYS_read, f, text, 15); close(f);
      if (atoi(text)) { errno = atoi(text); return 1; }
    }
  }
  errno = before; return 0;
}
#define GUARD(call, fd, name, failure) long guard_##call(long, long, long, long, long, long) asm(#call); \
  long guard_##call(long a, long b, long c, long d, long e, long f) { \
    static long (*real)(long, long, long, long, long, long); if (!real) real = dlsym(RTLD_NEXT, #call); \
    return is_dead(fd, (const char *)name) ? failure : real(a, b, c, d, e, f); }
GUARD(read, a, 0, -1) GUARD(pread64, a, 0, -1) GUARD(write, a, 0, -1) GUARD(pwrite64, a, 0, -1) GUARD(writev, a, 0, -1)
GUARD(open64, -1, a, -1) GUARD(unlink, -1, a, -1) GUARD(rename, -1, a, -1) GUARD(mkdir, -1, a, -1)
GUARD(opendir, -1, a, 0) GUARD(openat64, a, b, -1) GUARD(statx, a, b, -1)
int fsync(int fd) { return is_dead(fd, 0) ? -1 : keep(fd); }
int fdatasync(int fd) { return fsync(fd); }
"""


def isolated(command):
    return [
        "setpriv",
        "--pdeathsig",
        "KILL",
        "unshare",
        "--map-root-user",
        "--net",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
        *map(str, command),
    ]


def main(case):
    """Runs `case(folder, is_control)` in fresh namespaces and a fresh folder, and exits with its result."""
    if folder := os.environ.get("LAB_INSIDE"):
        try:
            code = case(Path(folder), "--control" in sys.argv)
        except Exception:
            import traceback

            traceback.print_exc()
            print("SET-UP FAILED")
            code = 2
        sys.stdout.flush()
        os._exit(code + 10)
    folder = tempfile.mkdtemp(prefix="record-")
    try:
        code = subprocess.run(
            isolated([sys.executable, os.path.abspath(sys.argv[0]), *sys.argv[1:]]),
            env=os.environ | {"LAB_INSIDE": folder},
            cwd=folder,
        ).returncode
    finally:
        print("kept", folder) if "--keep" in sys.argv else shutil.rmtree(folder, ignore_errors=True)
    sys.exit(code - 10 if code in (10, 11) else 2)


def until(condition, limit, every=0.05):
    end = now() + limit
    while not (result := condition()) and now() < end:
        time.sleep(every)
    return result


def key_of(path):
    fd = os.open(path, os.O_RDONLY)
    try:
        generation = 0
        with contextlib.suppress(OSError):
            generation = struct.unpack("I", fcntl.ioctl(fd, 0x80087601, bytes(8))[:4])[0]
        return f"{os.fstat(fd).st_ino}-{generation}"
    finally:
        os.close(fd)


class Lab:
    def __init__(self, folder, run, machines, hosts, script, coordinators=3, store=True):
        assert os.getpid() == 1, "run it through `isolated`"
        self.dir, self.run, self.hosts, self.script = Path(folder), run, hosts, script
        self.coordinators = [f"c{i}" for i in range(coordinators)]
        self.machines = [f"m{i}" for i in range(machines)]
        self.nodes = self.coordinators + self.machines
        self.ip = {n: f"10.9.{i + 1}.2" for i, n in enumerate(self.nodes)}
        self.processes, self.kept_down, self.cuts, self.frozen = {}, set(self.nodes), 0, set()
        self.lock, self.writing = threading.RLock(), threading.Lock()
        self.status, self.status_at, self.told, self.pids, self.said = {}, 0, 0, {}, []
        self.restarts, self.env = True, {}
        for name in ("disks", "synced", "control", "old", "logs", "said", "orders", "out"):
            (self.dir / name).mkdir(parents=True, mode=0o700)
        for name in [*self.nodes, "store"]:
            self.disk(name).mkdir(mode=0o700)
        self.store, self.config = self.disk("store"), self.dir / "run.toml"
        self.record = open(self.dir / "record.jsonl", "a", buffering=1)
        subprocess.run(
            ["cc", "-O1", "-w", "-shared", "-fPIC", "-o", self.dir / "shim.so", "-xc", "-"],
            input=SHIM,
            text=True,
            check=True,
        )
        self.shim = {"LD_PRELOAD": str(self.dir / "shim.so"), "LAB_ROOT": str(self.dir)}
        keys = run | ({"store": str(self.store)} if store else {})
        self.config.write_text(
            "\n".join(
                [
                    "[run]",
                    *(f"{k} = {json.dumps(v)}" for k, v in keys.items()),
                    "[coordinators]",
                    *(f'{c} = "{self.ip[c]}:{PORT}"' for c in self.coordinators),
                    "",
                ]
            )
        )
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # Of this private namespace.
        self.ip_batch(["link set lo up"])
        self.holders = {
            n: subprocess.Popen(["unshare", "--net", "sleep", "86400"]) for n in self.nodes
        }
        self.spaces = {}
        for name, holder in self.holders.items():
            until(
                lambda: (
                    os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")
                ),
                20,
                0.01,
            )
            self.spaces[name], router = (
                os.readlink(f"/proc/{holder.pid}/ns/net"),
                self.ip[name][:-1] + "1",
            )
            self.ip_batch(
                [
                    f"link add name to-{name} type veth peer name eth0 netns {holder.pid}",
                    f"addr add {router}/24 dev to-{name}",
                    f"link set to-{name} up",
                ]
            )
            self.ip_batch(
                [
                    "link set lo up",
                    f"addr add {self.ip[name]}/24 dev eth0",
                    "link set eth0 up",
                    f"route add default via {router}",
                ],
                name,
            )

    def note(self, kind, **fields):
        event = {"kind": kind, "t": now(), **fields}
        with self.writing:
            self.record.write(json.dumps(event) + "\n")
        return event

    def begin(self, machines=None):
        self.note("clock", wall=time.time())
        self.start(*self.coordinators, *(self.machines if machines is None else machines))
        for target, *args in [
            (self.supervise,),
            (self.listen,),
            *((self.poll, c) for c in self.coordinators),
        ]:
            threading.Thread(target=target, args=args, daemon=True).start()
        assert (reply := self.ask("init", limit=90))["code"] == 0, reply

    # The network

    def enter(self, name):
        return ["nsenter", f"--net=/proc/{self.holders[name].pid}/ns/net"]

    def ip_batch(self, lines, inside=None):
        subprocess.run(
            [*(self.enter(inside) if inside else []), "ip", "-batch", "-"],
            input="\n".join(lines),
            text=True,
            check=True,
        )

    def cut(self, side, other=None, one_way=False):
        other = [n for n in (other or self.nodes) if n not in side]
        pairs = {(a, b) for a in side for b in other}
        pairs |= set() if one_way else {(b, a) for a, b in pairs}
        with self.lock:
            self.ip_batch(
                [
                    f"rule add priority {100 + self.cuts + i} from {self.ip[a]} to {self.ip[b]} blackhole"
                    for i, (a, b) in enumerate(pairs)
                ]
            )
            self.cuts += len(pairs)
        self.note("fault", do="cut", nodes=list(side), other=other, one_way=one_way)

    def mend(self):
        with self.lock:
            if self.cuts:
                self.note("undo", do="mend")
                self.ip_batch([f"rule del priority {100 + i}" for i in range(self.cuts)])
            self.cuts = 0

    # Processes

    def members(self, *names):
        """Every process on these machines."""
        spaces, holders, found = (
            {self.spaces[n] for n in names},
            {h.pid for h in self.holders.values()},
            [],
        )
        for entry in os.listdir("/proc"):
            with contextlib.suppress(OSError, ValueError):
                if int(entry) not in holders and os.readlink(f"/proc/{entry}/ns/net") in spaces:
                    found.append(int(entry))
        return found

    def send(self, number, pids):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def alive(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def start(self, *names):
        for name in names:
            with self.lock:
                self.kept_down.discard(name)
                if self.alive(name):
                    continue
                self.reap(name)
                common = [
                    "--dir",
                    self.disk(name) / "d",
                    "--config",
                    self.config,
                    "--insecure-network",
                ]
                if name in self.coordinators:
                    command = [
                        QUICK,
                        "coordinator",
                        "--name",
                        name,
                        *common,
                        "--http",
                        f"{self.ip[name]}:{HTTP}",
                    ]
                else:
                    command = [
                        "spareline",
                        "launch",
                        "--machine",
                        name,
                        "--hosts",
                        self.hosts,
                        *common,
                        "--trusted-network",
                        "--show-stderr",
                        *self.script,
                    ]
                env = (
                    os.environ
                    | self.shim
                    | {"GLOO_SOCKET_IFNAME": "eth0", "TORCH_CPP_LOG_LEVEL": "ERROR"}
                )
                self.note("start", node=name)
                with open(self.dir / "logs" / name, "a") as log:
                    self.processes[name] = subprocess.Popen(
                        [*self.enter(name), *map(str, command)],
                        env=env | self.env.get(name, {}),
                        stdout=log,
                        stderr=log,
                        stdin=subprocess.DEVNULL,
                        start_new_session=True,
                        cwd=self.dir,
                    )

    def reap(self, name):
        if (process := self.processes.pop(name, None)) is not None:
            self.note("exit", node=name, code=process.returncode)

    def supervise(self):
        ended = {}
        while not time.sleep(0.1):
            with self.lock:
                for name in self.nodes:
                    if self.alive(name) or name in self.kept_down or not self.restarts:
                        ended.pop(name, None)
                        continue
                    self.reap(name)
                    if now() - ended.setdefault(name, now()) > 2:
                        self.start(name)

    def kill(self, *names, do="kill"):
        """Ends every process of these machines at one instant. They stay down until `start`."""
        with self.lock:
            self.kept_down |= set(names)
            began = now()
            self.send(signal.SIGSTOP, self.members(*names))
            while pids := self.members(*names):
                self.send(signal.SIGKILL, pids)
                time.sleep(0.02)
            for name in names:
                if process := self.processes.pop(name, None):
                    process.kill()
                    process.wait()
            self.note("fault", do=do, nodes=list(names), t0=began)

    def signal_main(self, number, *names):
        """Signals only the launcher or the coordinator itself."""
        with self.lock:
            self.send(number, pids := [self.processes[n].pid for n in names if self.alive(n)])
            if number == signal.SIGSTOP:
                self.frozen |= set(pids)
        self.note("fault", do=signal.Signals(number).name, nodes=list(names))

    def signal_worker(self, number, *workers):
        self.send(number, pids := [self.pids[w] for w in workers if w in self.pids])
        if number == signal.SIGSTOP:
            self.frozen |= set(pids)
        self.note("fault", do=signal.Signals(number).name, nodes=list(workers))

    def pause(self, *names):
        self.send(signal.SIGSTOP, pids := self.members(*names))
        self.frozen |= set(pids)
        self.note("fault", do="pause", nodes=list(names))

    def wake(self):
        with self.lock:
            if self.frozen:
                self.note("undo", do="wake")
            self.send(signal.SIGCONT, list(self.frozen))
            self.frozen = set()

    def heal(self):
        self.note("healing")
        self.mend()
        self.wake()
        self.revive_disks()
        for path in (self.dir / "control").iterdir():
            path.unlink()
        self.start(*self.coordinators, *[m for m in self.machines if m in self.kept_down])

    # Disks

    def disk(self, name):
        return self.dir / "disks" / name

    def bad_disk(self, name, ms=0, errno=0):
        (self.dir / "control" / name).write_text(f"{ms} {errno}")
        self.note("fault", do="failing-disk" if errno else "slow-disk", nodes=[name], ms=ms)

    def dead_disk(self, name, errno=0):
        """Every call on this disk hangs, or fails with `errno`, until `revive_disks`."""
        (self.dir / "dead").mkdir(exist_ok=True)
        (self.dir / "dead" / name).write_text(str(errno))
        self.note("fault", do="failing-disk" if errno else "hung-disk", nodes=[name])

    def revive_disks(self):
        shutil.rmtree(self.dir / "dead", ignore_errors=True)

    def small_disk(self, name, megabytes):
        """A real file system of that size, in this private mount namespace."""
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "tmpfs", self.disk(name)],
            check=True,
        )

    def synced(self, key):
        folder = self.dir / "synced" / key
        for _ in range(5):
            with contextlib.suppress(OSError, ValueError):
                return (folder / max(n for n in os.listdir(folder) if n[0] != ".")).read_bytes()
        return b""

    def synced_names(self, key):
        return {
            name: (kind, child)
            for kind, child, name in (
                line.split(" ", 2) for line in self.synced(key).decode().splitlines()
            )
        }

    def durable_files(self, name, skip=("sums", "logs", "history")):
        """The files of a disk that any power cut would leave, as {relative path: key}."""

        def walk(key, prefix):
            for entry, (kind, child) in self.synced_names(key).items():
                if kind == "f":
                    yield prefix + entry, child
                elif entry not in skip:
                    yield from walk(child, prefix + entry + "/")

        found = {}
        # The folders that a launcher makes at its start count as there.
        top = self.disk(name)
        for root in [top] if name == "store" else top.glob("d/*/"):
            with contextlib.suppress(OSError):
                found |= dict(
                    walk(key_of(root), "" if root == top else f"{root.relative_to(top)}/")
                )
        return found

    def settle(self, path):
        """Counts all under `path` as synced."""
        if path.is_dir():
            children = [p for p in path.iterdir() if p.is_dir() or p.is_file()]
            data = "".join(
                f"{'d' if p.is_dir() else 'f'} {self.settle(p)} {p.name}\n" for p in children
            ).encode()
        else:
            data = path.read_bytes()
        (folder := self.dir / "synced" / key_of(path)).mkdir(exist_ok=True)
        (folder / f"{time.monotonic_ns():021d}").write_bytes(data)
        return folder.name

    def drop_unsynced(self, name, mode, dice=random):
        """`strict` keeps only synced names and bytes. `data` keeps the names, and only synced bytes.
        `torn` keeps the names, and each 4 KiB page that was not synced with a chance of a half."""

        def build(key, live, target, depth):
            target.mkdir(mode=0o700)
            present = {
                p.name: ("d" if p.is_dir() else "f", key_of(p))
                for p in (live.iterdir() if live and live.is_dir() else [])
                if p.is_dir() or p.is_file()
            }
            is_strict = mode == "strict" and depth >= (2 if name in self.machines else 0)
            for entry, (kind, child) in (self.synced_names(key) if is_strict else present).items():
                if kind == "d":
                    build(child, live and live / entry, target / entry, depth + 1)
                    continue
                data = self.synced(child)
                if mode == "torn" and (new := (live / entry).read_bytes()) != data:
                    mixed = bytearray(data.ljust(len(new), b"\0"))
                    for at in range(0, len(new), 4096):
                        if dice.random() < 0.5:
                            mixed[at : at + len(new[at : at + 4096])] = new[at : at + 4096]
                    data = bytes(mixed)
                (target / entry).write_bytes(data)
                (target / entry).chmod(0o600)

        def install(new, live):  # In place, so that folders and files keep their identity.
            for path in list(live.iterdir()):
                if not (new / path.name).exists():
                    shutil.rmtree(path) if path.is_dir() else path.unlink()
            for path in list(new.iterdir()):
                if not (live / path.name).exists():
                    path.rename(live / path.name)
                elif path.is_dir():
                    install(path, live / path.name)
                elif (data := path.read_bytes()) != (live / path.name).read_bytes():
                    (live / path.name).write_bytes(data)

        build(key_of(self.disk(name)), self.disk(name), new := self.dir / "old" / "rebuilt", 0)
        install(new, self.disk(name))
        shutil.rmtree(new)
        self.settle(self.disk(name))

    def power_cut(self, names, mode="strict", store=False):
        with self.lock:
            self.kill(*names, do=f"power-cut-{mode}")
            for name in [*names, *["store"] * store]:
                self.drop_unsynced(name, mode)

    def back_up(self, name):
        with self.lock:
            self.send(signal.SIGSTOP, pids := self.members(name))
            time.sleep(0.03)
            shutil.rmtree(self.dir / "old" / name, ignore_errors=True)
            subprocess.run(["cp", "-a", self.disk(name), self.dir / "old" / name])
            self.send(signal.SIGCONT, set(pids) - self.frozen)

    def swap_disk(self, name, kind):
        """Kills a machine, and gives it an `old` or an `empty` disk."""
        with self.lock:
            self.kill(name, do=f"{kind}-disk")
            shutil.rmtree(self.disk(name))
            if kind == "old" and (self.dir / "old" / name).exists():
                subprocess.run(["cp", "-a", self.dir / "old" / name, self.disk(name)], check=True)
            else:
                self.disk(name).mkdir(mode=0o700)
            self.settle(self.disk(name))

    # Clients

    def order(self, who, what):
        (self.dir / "orders" / f"{who}.{what}").touch()
        self.note("order", do=what, nodes=[who])

    def ask(self, *words, only=None, limit=40, read=None, inside=None):
        """Runs an operator's command. `code` is None if it had to be killed."""
        words = [str(w) for w in words]
        where = (
            ["--coordinators", f"{only}={self.ip[only]}:{PORT}"]
            if only
            else ["--config", str(self.config)]
        )
        where = [] if "--store" in words else [*where, "--insecure-network"]
        began = now()
        process = subprocess.Popen(
            [*(self.enter(inside) if inside else []), QUICK, *words, *where],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            stdin=subprocess.DEVNULL,
            text=True,
            env=os.environ | self.shim,
        )
        try:
            (out, err), code = process.communicate(timeout=limit), process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            (out, err), code = process.communicate(), None
        ended, value = now(), read(out) if read and code == 0 else None
        return self.note(
            "op",
            t0=began,
            t=ended,
            only=only,
            words=words,
            code=code,
            value=value,
            verb=words[1] if words[0] == "checkpoint" else words[0],
            out="" if value and len(out) > 300 else out[-2500:],
            err=err[-1200:],
        )

    def log(self):
        return self.ask(
            "log", "--json", read=lambda out: [json.loads(l) for l in out.splitlines()]
        )["value"]

    def get(self, coordinator, path):
        link = http.client.HTTPConnection(self.ip[coordinator], HTTP, timeout=2)
        try:
            link.request("GET", path)
            reply = link.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            return None, b""
        finally:
            link.close()

    def poll(self, coordinator):
        last = None
        while not time.sleep(0.25):
            began, (code, body) = now(), self.get(coordinator, "/status")
            if code == 200 and (status := json.loads(body)).get("current"):
                if status.get("leader") == coordinator:
                    self.status, self.status_at = status, began
                    if (short := trim(status)) != last:
                        self.note("status", t0=began, only=coordinator, value=(last := short))

    def listen(self):
        """Follows what the training scripts write down."""
        files = {}
        while not time.sleep(0.02):
            for name in os.listdir(self.dir / "said"):
                file = files.get(name) or files.setdefault(
                    name, open(self.dir / "said" / name, "rb")
                )
                while (line := file.readline()).endswith(b"\n"):
                    with contextlib.suppress(ValueError):
                        self.said.append(event := json.loads(line))
                        self.pids[event["node"]] = event["pid"]
                        if event["kind"] == "applied":
                            self.told = max(self.told, event["step"])
                file.seek(-len(line), 1)

    def is_whole(self):
        s = self.status
        return (
            now() - self.status_at < 1.5
            and s.get("state") == "training"
            and len(s["participants"]) == s["groups"]
        )

    def is_ready(self):
        return all(self.get(c, "/readyz")[0] == 200 for c in self.coordinators)

    def leader(self):
        return self.status.get("leader") or "c0"

    def slots(self):
        return {
            h["name"]: (h["slot"]["group"], h["slot"]["rank"])
            for h in self.status.get("hosts", [])
            if h["slot"]
        }


def trim(status):
    keys = "current state summary step restores groups participants leader updates warnings hint durable_step redone_steps"
    return {key: status.get(key) for key in keys.split()}


#: The start of the small training scripts. `has` reads a flag that `Lab.order` has set.
PRELUDE = """
import json, os, sys, time, torch, spareline
FOLDER, NAME, IS_CONTROL = sys.argv[1], os.environ["SPARELINE_NAME"], sys.argv[2] == "True"
def note(kind, **fields):
    with open(f"{FOLDER}/said/{NAME}", "a") as file:
        file.write(json.dumps({"kind": kind, "t": time.monotonic(), "node": NAME, "pid": os.getpid(), **fields}) + "\\n")
def has(flag, who=NAME):
    return os.path.exists(f"{FOLDER}/orders/{who}.{flag}")
def noise():  # Stands for kernels that do not repeat their bits.
    return 1 + int.from_bytes(os.urandom(2), "big") * 1e-8
def loss_of(batch):
    inputs = torch.sin(batch[:, None] * 0.37 + torch.arange(8))
    time.sleep(0.2)
    return (model(inputs).squeeze(1) - inputs.sum(1) - 3).square().mean()
def on_step(commit):
    if not run.is_warmup_pass:
        note("applied", step=commit.log_step, weights=model.weight.flatten().tolist(),
             stats=repr(commit.stats))
torch.manual_seed(0)
model = torch.nn.Linear(8, 1)
torch.nn.init.zeros_(model.weight)
optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
loader = torch.utils.data.DataLoader(range(800), batch_size=4, shuffle=True)
"""


def small_run(folder, is_control, body, machines=2, first=None, store=True, hosts=1, **run):
    """Begins a run of two groups on `PRELUDE + body`."""
    (folder / "train.py").write_text(PRELUDE + body)
    lab = Lab(
        folder,
        {"groups": 2} | run,
        machines,
        hosts,
        [folder / "train.py", folder, is_control],
        store=store,
    )
    lab.restarts = False
    lab.begin(first)
    return lab


def said(lab, kind):
    return [e for e in lab.said if e["kind"] == kind]


def reach(lab, step):
    assert until(lambda: lab.told >= step and lab.is_whole(), 150), trim(lab.status)


def verdict(is_bug, text):
    print(("BUG: " if is_bug else "ok: ") + text)
    return int(bool(is_bug))


#: A step function that tells each `Commit` which samples it had. `scale` may spoil a pass.
COUNTING = """
SAMPLES = 360
def on_step(commit):
    if not run.is_warmup_pass:
        note("applied", step=commit.log_step, seen=commit.stats["seen"].tolist())
def scale(batch_id):
    return 1
def train_step(batch):
    inputs = torch.sin(batch[:, None] * 0.37 + torch.arange(8))
    time.sleep(0.1)
    loss = (model(inputs) - 3).square().mean() * (1 if run.is_warmup_pass else scale(run.batch_id))
    loss.backward()
    run.step(loss, stats={"seen": torch.bincount(batch, minlength=SAMPLES)})
run = spareline.Run(model, optimizer, on_step=on_step)
loader = torch.utils.data.DataLoader(range(SAMPLES), batch_size=4, shuffle=True)
"""
GATE = """
note("built")
while not has("go", "all"):
    time.sleep(0.01)
"""


def counting_run(folder, is_control, body, machines, **run):
    return joint_run(folder, is_control, COUNTING + body, machines, **run)


def joint_run(folder, is_control, body, machines, **run):
    """All workers join together, so that only a fault keeps a group out."""
    body = body.replace("run.train(", GATE + "run.train(")
    lab = small_run(folder, is_control, body, machines=machines, **run)
    assert until(lambda: len(said(lab, "built")) == machines, 150)
    lab.order("all", "go")
    return lab


def finish(lab):
    running = [m for m in lab.machines if m in lab.processes]
    processes = [lab.processes[m] for m in running]
    assert until(lambda: not any(map(lab.alive, running)), 150), trim(lab.status)
    assert {it.returncode for it in processes} == {0}


def times_trained(lab):
    """For each sample, how many committed steps have had it."""
    steps = {e["step"]: e["seen"] for e in said(lab, "applied")}
    assert sorted(steps) == list(range(1, len(steps) + 1))
    return [sum(counts) for counts in zip(*steps.values())]


def skips(lab):
    return sum(len(step.get("skipped", [])) for step in lab.log())
