"""Rank 0 hangs after its claim. It wakes during a later store's save, and discards what that wrote."""

# In the control it hangs before it looks at the meeting.

from pathlib import Path

from hung_root import await_stop, stopping
from job import opened, run
from place import CONTROL, check_answers


def scenario(job):
    series = Path(job.root, "saved")
    env = job.env(rank=0, size=1, address="127.0.0.1", snapshot_dir=series, restore=series)
    opened([job.add(env)])[0].must("store.close()")
    (old_claim,) = series.glob(".tenant.*")
    hang = stopping(job, "/held", "/held" if CONTROL else old_claim.name)
    await_stop(first := job.add({**env, **hang}))
    (second,) = opened([job.add({**env, **stopping(job, "/snapshot-000002", "/range-")})])
    assert isinstance(second("put", "state", b"work"), int)
    second.start("store.close()")
    await_stop(second)
    (partial,) = series.glob("snapshot-*.partial-*")
    first.resume()
    first.done(5)  # It is refused, as its rank runs.
    is_discarded = not partial.exists()
    first.kill()
    second.resume()
    assert second.answer() is None
    found = opened([job.add(env)])[0]("get", "state")
    check_answers(not (found and found[0] == b"work") and f"the next store finds {found}")
    return is_discarded and "the woken rank has discarded the save"


run(scenario)
