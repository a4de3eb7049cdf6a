"""After a firewall has rejected a guest's connections for one second, the guest never connects
again.
"""

# Needs: root.

import os
import select
import subprocess
import sys
import threading
import time

import two_hosts


def say(*words):
    """One write, so that two threads' lines cannot mix."""
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def guest():
    import holdfast

    store = holdfast.attach(timeout=30)
    store.put("k", b"1")

    def waiter():
        try:
            say("woke", store.wait("result", 0, 3600).value)
        except holdfast.Error as error:
            say("wait", type(error).__name__)

    threading.Thread(target=waiter, daemon=True).start()
    time.sleep(0.3)
    say("ready")
    for _ in range(300):
        try:
            store.get("k")
            say("ok")
        except holdfast.Error as error:
            say(type(error).__name__)
        time.sleep(0.5)


def scenario(hosts):
    for rank in range(5):
        hosts.serve(0, rank, 5)
    out = hosts.start(1, [sys.executable, "-B", __file__, "guest"], stdout=subprocess.PIPE).stdout
    assert out.readline() == b"ready\n" and out.readline() == b"ok\n"
    hosts.firewall("drop" if "--control" in sys.argv else "reject with tcp reset")
    time.sleep(1)
    hosts.firewall(None)
    assert hosts.tool(1, "put", "result", "42")[0] == 0, "a new guest on the same host is served"
    said, until = [], time.time() + 45
    while time.time() < until and not any(line.startswith("woke") for line in said):
        if select.select([out], [], [], 1)[0]:
            said.append(out.readline().decode().strip())
    print("status:", hosts.tool(1, "status")[1].splitlines()[0])
    if not any(line.startswith("woke") for line in said):
        return f"45 s after the firewall was removed the wait still sleeps; the gets gave { {x: said.count(x) for x in set(said)} }"


guest() if sys.argv[1:] == ["guest"] else two_hosts.run(scenario)
