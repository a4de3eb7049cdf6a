"""In a calm job, a program that submits for a few seconds and then collects has most of its puts
refused.
"""

import collections

from job import CONTROL, run

CODE = f"""
import collections
value = bytes(8 << 20)
queue, got, began, first = store.queue(), [], time.monotonic(), None
n = 0
while time.monotonic() < began + 6 and n < 400:
    queue.submit([holdfast.Call.put(f"block/{{i}}", value) for i in range(12)]); n += 1
    if {CONTROL!r}: got += queue.collect(0)
while len(got) < 12 * n: got += queue.collect()
got.sort(key=lambda each: each[0])
[type(each).__name__ for tag, each in got], time.monotonic() - began
"""


def scenario(job):
    ranks = job.ranks(4, retry_for=0, memory="512MiB")
    got, took = ranks[0](CODE)
    bad = [i for i, each in enumerate(got) if each != "int"]
    print(dict(collections.Counter(got)), f"in {took:.1f} s; first refused: {bad[:1]}")
    return bad and f"{len(bad)} of {len(got)} puts failed, with no fault"


run(scenario)
