"""A guest repeats an append that ended Unknown, and the log then has the record twice.

Between the two, its gateway serves 1,100 short-lived guests that write. With --control they only read.
"""

from job import CONTROL, run

APPEND = "log.append(b'once')"
VISITS = """
keys = [f"other/{number}" for number in range(40)]  # Some in every range.
for _ in range(1100):
    with holdfast.attach(retry_for=30) as visitor:
        visitor.get_many(keys) if only_read else visitor.put_many(dict.fromkeys(keys, b""))
"""


def scenario(job):
    gateway, reader, *_ = job.ranks(5)
    guest = job.process(node="n0")
    assert guest("store = holdfast.attach(); log = store.log('l'); log.append(b'first')") == 0
    gateway.pause()
    assert (got := guest(APPEND)) == "Unknown", got
    gateway.resume()
    assert (got := reader("next(store.log('l').follow(1, timeout=20))")) == (1, b"once"), got
    job.until_safe(5)
    assert (got := job.process(node="n0")(VISITS, only_read=CONTROL)) is None, got
    repeats = [guest(APPEND)]
    while isinstance(repeats[-1], str) and len(repeats) < 5:
        repeats.append(guest(APPEND))
    records = reader("[record for _, record in store.log('l').read()]")
    print("the repeats gave", repeats, "and the log has", records)
    return records != [b"first", b"once"] and "the repeat appended the record again"


run(scenario)
