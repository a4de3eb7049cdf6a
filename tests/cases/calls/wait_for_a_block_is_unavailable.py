"""On a healthy, idle job, a wait ends Unavailable if its key gets a large value just before the
timeout.
"""

from job import CONTROL, run

PRODUCE = """
import random
value = os.urandom(size)
for _ in range(150):
    store.put("field", value)
    time.sleep(random.uniform(0.06, 0.14))
_ = store.put("field", b"end")
"""
CONSUME = """
version, result = 0, {"item": 0, "None": 0, "errors": []}
while True:
    began = time.time()
    try: item = store.wait("field", version, timeout=0.05)
    except holdfast.Error as error:
        result["errors"].append((type(error).__name__, round(time.time() - began, 3)))
        continue
    result["item" if item else "None"] += 1
    if item and len(item.view) == 3: break
    if item: version = item.version
result
"""


def scenario(job):
    ranks = job.launch(5, lambda r: {"log": "off"})
    consumer, producer = [rank for r, rank in enumerate(ranks) if r != job.holders("field")[0]][:2]
    consumer.start(CONSUME)
    assert producer(PRODUCE, size=8_000 if CONTROL else 8_000_000) is None
    got = consumer.answer()
    print(got)
    assert job.status()["verdict"] == "safe"
    return (
        got["errors"]
        and f"{len(got['errors'])} waits for 150 values ended with an error, such as {got['errors'][0]}"
    )


run(scenario)
