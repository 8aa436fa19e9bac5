"""Promise: D177 and docs/SECURITY.md:39,51. Browsers and curl reach the page under the names of --page-name, and
three calls of `spareline credentials keys --rotate` replace the set while all goes on.

Trigger: those three calls, as the manual gives them, on a set that has a page name.
Expected: the page still answers under that name, or the first call says that the name will go.
Got: from the second call on, curl refuses the page. Giving --page-name to the third call exits 0, and does nothing.
Control: the first call repeats --page-name.
"""

from guard_lab import *


def case(lab):
    name, port = "--page-name=c0.example.org", free_port()
    lab.ok("credentials", "keys", name)
    cluster = Cluster(lab, coordinators=1)
    cluster.start("c0", flags=["--credentials=keys", f"--http=127.0.0.1:{port}"])
    ask = lambda: page(
        lab,
        f"https://c0.example.org:{port}/metrics",
        "keys",
        "monitor",
        "--resolve",
        f"c0.example.org:{port}:127.0.0.1",
    )
    need(wait(lambda: ask() == 200, 20), "the page does not answer")
    for flags in ([name] * CONTROL, [], [] if CONTROL else [name]):
        status, text = lab.cli("credentials", "keys", "--rotate", *flags)
        if "c0.example.org" in text or "--page-name" in text:
            return print("it says so:", text)
        need(status == 0, text)
        time.sleep(12)
        print(text.splitlines()[0], "The page:", ask())
    need(page(lab, f"https://localhost:{port}/metrics", "keys") == 200, "the page is gone")
    if ask() != 200:
        return "after a rotation the page's certificate lacks its name"


main(case)
