"""An erasure takes a log of thousands of records, to which a process is appending. It counts none
of them.

In the control nobody appends meanwhile.
"""

from job import CONTROL, run

RECORDS = 2000
APPEND = f"""
log = store.log("run/outputs")
for _ in range({RECORDS}):
    log.append(b"record")

def append():
    while goes_on:
        log.append(b"more")

(appender := threading.Thread(target=append)).start()
"""


def scenario(job):
    job.ranks(3)
    writer, eraser = job.guest(), job.guest()
    for _ in range(5):
        writer.must(APPEND, goes_on=not CONTROL)
        erased = eraser("store.erase_prefix('run/').wait()")
        writer.must("appender.join()", goes_on=False)
        if erased < RECORDS:
            return f"the erasure of a log of over {RECORDS} records counted {erased} keys"
    return None


run(scenario)
