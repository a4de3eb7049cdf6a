"""Rank 0 hangs before its record, and then launches what it had chosen before another store ran."""

# In the control it hangs before it has chosen.

from hung_root import await_stop, stopping
from job import opened, run
from place import CONTROL


def scenario(job):
    series = job.root + "/saved"
    env = job.env(rank=0, size=1, address="127.0.0.1", snapshot_dir=series, restore=series)
    hang = ("/job", "/holdfast.job") if CONTROL else ("/.tenant.", "/.holdfast.job.")
    await_stop(first := job.add({**env, **stopping(job, *hang)}))
    (second,) = opened([job.add(env)])
    assert isinstance(second("put", "state", b"work"), int)
    second.must("store.close()")
    first.resume()
    opened([first])
    found = first("get", "state")
    return not (found and found[0] == b"work") and f"the woken rank opens, and finds {found}"


run(scenario)
