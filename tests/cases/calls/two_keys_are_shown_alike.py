"""`scan` prints one text for two different keys, and `status --prometheus` gives them one series twice.

One key has the character U+00A0, a space that does not break, in UTF-8. The other has the single byte
0xA0, as in Latin-1 or a packed number. Both are shown as "a\\xa0". So a script that undoes the escapes
reads or erases the wrong key. Prometheus's text format allows each set of labels only once.

Promise: docs/command.md and holdfast.h (`scan` escapes unusual bytes, and lists each key once), and
docs/command.md.
With --control the single byte is 0xA1.
Needs: nothing.
"""

from job import CONTROL, run

KEYS = ["a\u00a0".encode(), b"a\xa1" if CONTROL else b"a\xa0"]
LOAD = """
def load():
    while True:
        store.put_many({key: b"value" for key in keys})
threading.Thread(target=load, daemon=True).start()
time.sleep(5)
"""


def scenario(job):
    assert job.ranks(3)[0](LOAD, keys=KEYS) is None
    listed = job.tool("scan")[1].splitlines()
    report = job.tool("status", "--prometheus")[1].splitlines()
    series = [line.rpartition(" ")[0] for line in report if line.startswith("holdfast_hot_key")]
    print("scan:", *listed, "\nseries:", *series)
    assert len(listed) == 2
    return (len(set(listed)) < 2 or len(set(series)) < len(series)) and "two keys look the same"


run(scenario)
