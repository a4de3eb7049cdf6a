"""Python's `get_fields` raises `InvalidArgument` if the step is saved again meanwhile with other fields.

With --control the fields keep their names.
"""

from job import CONTROL, run

READ = f"""
writer, reader = store.checkpoints("model"), store.checkpoints("model", keep=0)
SAVES = {{"a": b"old"}}, {{"{"a" if CONTROL else "b"}": b"new"}}
def keep_saving():
    for number in range(1, 400):
        writer.put_fields(1, 0, SAVES[number % 2])
writer.put_fields(1, 0, SAVES[0])
(thread := threading.Thread(target=keep_saving)).start()
reads = []
while thread.is_alive():
    reads.append(reader.get_fields(1, 0))
[got for got in reads if got not in SAVES], reader.get_fields(1, 0) == SAVES[1]
"""


def scenario(job):
    (rank,) = job.ranks(1)
    return (got := rank(READ)) != ([], True) and f"get_fields gave {got}"


run(scenario)
