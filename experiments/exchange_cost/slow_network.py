"""One machine as a slow network: each packet to `ADDRESS` goes through `delayed.c`."""

import os
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "benchmarks/capped_links"))
from network import isolate  # noqa: E402

ADDRESS = "10.9.0.1"
# BBR's pacing and a window that has shrunk in a pause would each add crossings of their own.
SET_UP = f"""
ip tuntap add dev slow mode tun
ip link set slow up mtu 60000 txqueuelen 10000
ip address add {ADDRESS}/32 dev slow
ip route add default dev slow table 100
ip rule add pref 10 iif lo to {ADDRESS} lookup 100
ip rule add pref 20 lookup local
ip rule del pref 0
echo 1 > /proc/sys/net/ipv4/conf/slow/accept_local
echo reno > /proc/sys/net/ipv4/tcp_congestion_control
echo 0 > /proc/sys/net/ipv4/tcp_slow_start_after_idle
mount -t sysfs sysfs /sys
printf '{ADDRESS} slow\\n::ffff:{ADDRESS} slow-v6\\n' >> /etc/hosts
"""


def delay_every_packet(delay_ms: float) -> Path:
    """Runs this program again in namespaces of its own. Returns a scratch folder."""
    scratch = isolate()
    subprocess.run(["sh", "-ec", SET_UP], check=True)
    subprocess.run(["cc", "-O2", "-o", scratch / "delayed", HERE / "delayed.c"], check=True)
    subprocess.Popen([scratch / "delayed", str(round(1000 * delay_ms))])
    os.environ["GLOO_SOCKET_IFNAME"] = "slow"
    return scratch
