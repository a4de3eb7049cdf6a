"""Python's `get_fields` raises `InvalidArgument` if the step is saved again meanwhile with other fields.

With --control the fields keep their names.
"""

from job import CONTROL, run

READ = f"""
writer, reader = store.checkpoints("model"), store.checkpoints("model", keep=0)
writer.put_fields(1, 0, {{"a": b"old"}})
def save_and_get(*arguments):
    del reader.get_field
    writer.put_fields(1, 0, {{"{"a" if CONTROL else "b"}": b"new"}})
    return reader.get_field(*arguments)
reader.get_field = save_and_get
list(reader.get_fields(1, 0).values())
"""


def scenario(job):
    (rank,) = job.ranks(1)
    return (got := rank(READ)) != [b"new"] and f"get_fields gave {got}"


run(scenario)
