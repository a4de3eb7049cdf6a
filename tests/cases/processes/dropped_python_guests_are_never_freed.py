"""Python guests that are dropped without close are never freed: each keeps its descriptors and its
connection, until the process can open no file.
"""

from job import CONTROL, run

LOOP = f"""
import gc, os, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
def poll():
    store = holdfast.attach()
    store.get("step")
    {"store.close()" * CONTROL}
failure = None
for polls in range(1, 301):
    try:
        poll()
    except holdfast.Error as error:
        failure = str(error)
        break
    gc.collect()
polls, failure
"""
# A dropped guest serves its handles, and finishes its work.
HANDLES = """
attach = holdfast.attach
claim, queue, scan = next(attach().ledger("tasks", 1)), attach().queue(), attach().scan("none")
saved, task = attach().checkpoints("model"), attach().put_async("task", b"")
queue.submit([holdfast.Call.get("none")])
attach().put_many_async([(f"key/{i}", b"") for i in range(5000)]) and None
[claim.finish(), queue.collect(), next(scan, None), saved.latest(), task.wait() > 0, len(list(attach().scan("key/")))]
"""


def scenario(job):
    job.ranks(3)
    guest = job.process()
    assert guest(HANDLES) == [True, [(0, None)], None, None, True, 5000]
    polls, failure = guest(LOOP)
    return (
        failure
        and f"attach number {polls} failed, though no earlier guest is referred to: {failure}"
    )


run(scenario)
