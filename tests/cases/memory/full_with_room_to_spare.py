"""A put ends Full although the store has ample room, for 250 ms after another key was
overwritten.
"""

from job import CONTROL, run

STEPS = """
value = os.urandom(20 << 20)
for each in ([value + value, b"x"] if mode == "shrink" else [value, value]): store.put(a, each)
time.sleep(gap)
try: store.put(b, value); result = "ok"
except holdfast.Error as error: result = type(error).__name__
store.erase(a); store.erase(b); time.sleep(0.4)
result
"""


def scenario(job):
    ranks = job.launch(4, lambda r: {"memory": "64MiB", "retry_for": 10, "log": "off"})
    by_primary = {job.holders(f"k{i}")[0]: f"k{i}" for i in range(12)}
    a, b = list(by_primary.values())[:2]
    got = [
        (mode, ranks[3](STEPS, a=a, b=b, mode=mode, gap=0.4 if CONTROL else 0))
        for mode in ["shrink", "twice"] * 3
    ]
    print(got)
    assert all(outcome in ("ok", "Full") for _, outcome in got), got
    full = sum(outcome == "Full" for _, outcome in got)
    return full and f"{full} of 6 puts of 20 MiB ended Full with at most 20 of 51 MiB in use"


run(scenario)
