"""A listing misses, repeats or invents a name, or `get_fields` mixes saves, while ranks are killed.

A guest repeats them while another adds and erases keys. With --control no rank is killed.
"""

import time

from job import CONTROL, run

FILL = """
SOME = {f"some/{n}" for n in range(30_000)}
FOLDERS = {f"tree/{n}/" for n in range(300)}
KEYS = [*SOME, *(f"{folder}{n}" for folder in FOLDERS for n in range(600))]
for first in range(0, len(KEYS), 1000):
    for got in store.put_many((key, b"") for key in KEYS[first : first + 1000]):
        assert not isinstance(got, holdfast.Error)
version = store.put_array("tree/0/array", numpy.zeros(1_100_000))
"""
CHURN = """
saved = store.checkpoints("model")
def save(number):
    saved.put_fields(1, 0, {f"field{n}": number for n in range(200)})
def churn():
    for number in range(1, 10**6):
        store.put_many((f"{top}/passing{n}", b"") for top in ("some", "tree") for n in range(300))
        store.erase_prefix("some/passing").wait(), store.erase_prefix("tree/passing").wait()
        save(number)
save(0)
threading.Thread(target=churn, daemon=True).start()
"""
LIST = """
def is_right(listed, lasting):
    names = [*listed]
    return len(names) == len({*names}) and {n for n in names if "/passing" not in n} == lasting
end, wrong, rounds = time.monotonic() + 8, set(), 0
while time.monotonic() < end:
    fields = store.checkpoints("model", keep=0).get_fields(1, 0)
    checks = {"scan": is_right(store.scan("some/"), SOME),
              "scan_level": is_right(store.scan_level("tree/"), FOLDERS),
              "get_fields": len(fields) == 200 and len({*map(int, fields.values())}) == 1}
    wrong, rounds = wrong | {name for name in checks if not checks[name]}, rounds + 1
store.erase_prefix("tree/7/").wait(), "tree/7/" in store.scan_level("tree/"), sorted(wrong), rounds
"""


def scenario(job):
    ranks = job.ranks(7, memory="256MiB")
    lister, writer = job.guest(), job.guest()
    lister.must(FILL)
    writer.must(CHURN)
    lister.start(LIST)
    for rank in () if CONTROL else ranks[:3]:
        time.sleep(2)
        rank.kill()
    print(got := lister.answer(120))
    return got[:3] != (600, False, []) and f"the listings gave {got}"


run(scenario)
