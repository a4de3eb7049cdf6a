"""A put of over 256 KiB takes its checksum from the caller's buffer, not from the copy that it
stores.
"""

from job import CONTROL, run

PUT = """
import numpy
field, other, stop = numpy.zeros(1 << 20), numpy.zeros(1 << 20), False
def compute():
    while not stop: (other if calm else field).__iadd__(1)
store.put("result", b"a day of work")
thread = threading.Thread(target=compute); thread.start(); time.sleep(0.1)
for i in range(5): store.put(f"sample/{i}", field)
stop = True; thread.join()
try: result = store.snapshot(path).wait()
except holdfast.Error as error: result = str(error)
result
"""


def scenario(job):
    (rank,) = job.launch(1, lambda r: {"log": "off"})
    saved = rank(PUT, calm=CONTROL, path=job.root + "/snapshot")
    read = job.guest(retry_for=None)("""
try: result = len(store.get("sample/0").view)
except holdfast.Error as error: result = type(error).__name__
result
""")
    print(f"snapshot: {saved}; a guest's get: {read}")
    return (
        saved != 6 or read != 8 << 20
    ) and f"after 6 acknowledged puts, the snapshot gave {saved!r} and a get {read!r}"


run(scenario)
