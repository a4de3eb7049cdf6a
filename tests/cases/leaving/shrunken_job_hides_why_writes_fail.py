"""A job that a rank's error has left below its floor acknowledges writes, or does not say why it cannot.

Each kind of write must be refused at once, from a rank and from a guest, and `status` must say so.
Reads go on, and a restart ends the refusals. In the control no rank fails.
"""

import time

from job import CONTROL, run

WRITES = [
    "store.put('key', b'new')",
    "store.put('block', bytes(4 << 20))",
    "store.erase('key')",
    "store.add('count', 1)",
    "store.put_array('array', numpy.zeros(3 << 20))",
]
TRY = """
try:
    %s
    said = "done"
except holdfast.Error as error:
    said = f"{type(error).__name__}: {error}"
said
"""


def is_refusal(said):
    return said.startswith("Unavailable") and "holdfast recover" in said


def scenario(job):
    first, _, last = job.ranks(3, retry_for=0)
    guest, patient = job.guest(retry_for=0), job.guest(retry_for=4)
    assert first("put", "key", b"old") > 0
    if CONTROL:
        return {first(TRY % write) for write in WRITES} != {"done"} and "a sound job takes no write"
    last.must("store.leave_after_error()")
    for caller in first, guest:
        for write in WRITES:
            began = time.monotonic()
            said = caller(TRY % write)
            if not is_refusal(said) or time.monotonic() - began > 1:
                return f"{write} gave, after {time.monotonic() - began:.1f} s, {said}"
        assert caller("store.get('key').value") == b"old"
    for write in WRITES[0], "store.barrier('all', timeout=4)":
        if not is_refusal(said := (patient if "put" in write else first)(TRY % write)):
            return f"{write} waited, and gave {said}"
    code, text = job.tool("put", "key", "new")
    if code == 0 or "holdfast recover" not in text:
        return f"`put` exits with {code}: {text}"
    code, text = job.tool("status")
    if code != 2 or "refuse writes" not in text:
        return f"`status` exits with {code}: {text}"
    job.ranks(3, which=[2])
    return first(TRY % WRITES[0]) != "done" and "the restart allows no write"


run(scenario)
