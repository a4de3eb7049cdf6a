"""With resume, a second put of a large part neither returns nor fails while another writer keeps
putting its own small part of that unfinished step again.

The put must end, as Unavailable, since the third part is missing. Its repeat must succeed once that
has come. With --control the other writer puts its part once.
"""

from job import CONTROL, run, together

PUT = """
began, how = time.time(), "OK"
try:
    saved.put(1, 0, a)
except holdfast.Error as error:
    how = type(error).__name__
how, time.time() - began
"""
AGAIN = """
end = time.time() + 10
while time.time() < end:
    try:
        saved.put(1, 1, [time.time()])
    except holdfast.Unavailable:
        pass
    time.sleep({period})
"""


def scenario(job):
    ranks = large, small, last = job.ranks(3, retry_for=0, memory="2G")
    together(ranks, "saved = store.checkpoints('model', parts=3); saved.resume(1)")
    large.must("a = numpy.ones(25_000_000)")
    how, alone = large(PUT)
    assert how == "OK", how
    small.must("saved.put(1, 1, [0.0])")
    if not CONTROL:
        small.start(AGAIN.format(period=alone / 4))
    how, took = large(PUT)
    print(
        f"alone {alone:.2f} s; beside puts every {alone / 4:.2f} s, for 10 s: {how}, {took:.2f} s"
    )
    if took > 9.5 or how != "Unavailable":
        return f"the second put ended {how} after {took:.1f} s"
    last.must("saved.put(1, 2, [0.0])")
    how, took = large(PUT)
    return (took > 9.5 or how != "OK") and f"its repeat ended {how} after {took:.1f} s"


run(scenario)
