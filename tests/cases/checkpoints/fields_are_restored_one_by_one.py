"""`get_fields` asks for each field by itself, and reading two parts by turns fetches their tables
of fields again for each field.

With --control the same bytes are 8 fields.
"""

from job import CONTROL, run
from traffic import COUNTING

READS = """
saved = store.checkpoints("model", parts=2)
saved.resume_alone()
state = {f"layers.{i}.attention.weight": numpy.full(16000 // count, i, "f4") for i in range(count)}
for part in 0, 1: saved.put_fields(1, part, state)
def get_all():
    got = saved.get_fields(1, 0)
    assert [*got] == [*state] and all((got[name] == state[name]).all() for name in state)
(traffic_of(lambda: saved.get_field(1, 0, "layers.0.attention.weight"))[0],
 traffic_of(get_all)[0],
 traffic_of(lambda: [saved.get_field(1, part, name) for part in (0, 1) for name in state])[1],
 traffic_of(lambda: [saved.get_field(1, part, name) for name in state for part in (0, 1)])[1])
"""


def scenario(job):
    job.ranks(3)
    guest = job.guest()
    guest.must(COUNTING)
    one, all_fields, by_part, by_turns = guest(READS, count=8 if CONTROL else 500)
    print(f"sent {one} for one field, {all_fields} for all; got {by_part}, by turns {by_turns}")
    faults = []
    if all_fields > 5 * one:
        faults.append(f"get_fields sent {all_fields / one:.0f} times the requests of one get_field")
    if by_turns > 2 * by_part:
        faults.append(f"reading two parts by turns moved {by_turns / by_part:.1f} times the bytes")
    return "; ".join(faults)


run(scenario)
