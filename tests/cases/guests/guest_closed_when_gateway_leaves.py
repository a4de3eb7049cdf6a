"""A guest is told `Closed` in a healthy job when the rank that it calls through leaves in good
order.
"""

import collections
import os
import sys
import threading
import time

import holdfast
from job import run


def scenario(job):
    ranks = job.launch(7, lambda rank: {"log": "off"})
    os.environ["HOLDFAST_NODE"] = "n6"
    guest = holdfast.attach(job.dir, retry_for=60)
    guest.put("k", b"v")
    seen, going = collections.Counter(), [True]

    def note(name, call):
        try:
            call()
            seen[name, "ok"] += 1
        except holdfast.Error as error:
            seen[name, type(error).__name__] += 1

    def repeat(name, call):
        while going:
            note(name, call)

    threads = [
        threading.Thread(target=note, args=("wait", lambda: guest.wait("later", 0, 30))),
        threading.Thread(target=repeat, args=("get", lambda: guest.get("k"))),
    ]
    threads += [
        threading.Thread(target=repeat, args=("add", lambda i=i: guest.add(f"n{i}")))
        for i in range(4)
    ]
    for thread in threads:
        thread.start()
    time.sleep(1)
    if "--control" in sys.argv:
        ranks[6].kill()
    else:
        assert ranks[6]("leave") is None
    time.sleep(2)
    assert isinstance(ranks[0]("put", "later", b"x"), int), "the job should still run"
    going.clear()
    for thread in threads:
        thread.join()
    guest.close()
    print(dict(seen))
    errors = {what: count for what, count in seen.items() if what[1] != "ok"}
    return f"the job runs, but a guest with retry_for=60 got {errors}" if errors else None


run(scenario)
