"""On a healthy, idle job, two gets of one block on one rank both end Unavailable, again and
again.
"""

import time

from job import CONTROL, run

GET = """
time.sleep(max(0, at - time.time()))
def get():
    began = time.time()
    try: outcome = "ok" if len(store.get(key).view) == 8 << 20 else "wrong"
    except holdfast.Error as error: outcome = type(error).__name__
    result.append((outcome, round(time.time() - began, 2)))
result = []
threads = [threading.Thread(target=get) for _ in range(count)]
for thread in threads:
    thread.start()
    if not together: thread.join()
for thread in threads: thread.join()
result
"""


def scenario(job):
    patient = (13, 15, 17, 19, 21, 23)
    ranks = job.launch(
        24,
        lambda r: {
            "node": f"n{r // 2}",
            "log": "off",
            **({"retry_for": 10} if r in patient else {}),
        },
    )
    faults = []
    for trial in range(6):
        key = f"field/{trial}"
        assert ranks[0]("_ = store.put(key, os.urandom(8 << 20))", key=key) is None
        primary = job.holders(key)[0]
        at = time.time() + 0.3
        for rank in ranks[::2]:
            rank.start(GET, key=key, at=at, count=1, together=True)
        first = [rank.answer()[0][0] for rank in ranks[::2]]
        assert first == ["ok"] * 12, first
        late = next(
            r for r in (patient if trial % 2 else range(1, 12, 2))[::-1] if r // 2 != primary // 2
        )
        got = ranks[late](GET, key=key, at=0, count=2, together=not CONTROL)
        print(f"rank {late}{' with retry_for=10' if late in patient else ''}: {got}", flush=True)
        if any(outcome != "ok" for outcome, _ in got):
            faults.append(got)
    status = job.status()
    assert status["verdict"] == "safe" and status["ranks"]["up"] == 24, status
    return (
        faults
        and f"{len(faults)} of 6 pairs of gets failed on a healthy, idle job, such as {faults[-1]}"
    )


run(scenario)
