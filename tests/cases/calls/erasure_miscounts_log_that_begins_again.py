"""An erasure's count lacks the records of a log that the next log of that name overwrites.

The appender notes the last position that it got before its positions began again at 0. In the
control it has stopped before the erasure.
"""

from job import CONTROL, run

APPEND = """
log, ends = store.log("run/outputs"), [-1]

def append(count):
    while count > 0 or goes_on:
        position = log.append(b"record")
        ends[len(ends) - (position > ends[-1]) :] = [position]
        count -= 1

wanted, goes_on = goes_on, False
append(2000)
log.trim(100)
goes_on = wanted
(appender := threading.Thread(target=append, args=[0])).start()
"""


def scenario(job):
    job.ranks(3)
    writer, eraser = job.guest(), job.guest()
    for _ in range(4):
        writer.must(APPEND, goes_on=not CONTROL)
        erased = eraser("store.erase_prefix('run/').wait()")
        writer.must("appender.join()", goes_on=False)
        had = writer("ends[0] + 1 - 100 + 1")
        if erased != had:
            return f"the erasure of a log of {had} keys counted {erased}"
        eraser.must("_ = store.erase_prefix('run/').wait()")
    return None


run(scenario)
