"""With resume, a second put of a large part neither returns nor fails while another writer keeps
putting its own small part of that unfinished step again.

With --control the other writer puts its part once.
"""

from job import CONTROL, run, together

PUT = "t = time.time(); saved.put(1, 0, a); time.time() - t"
AGAIN = """
end = time.time() + 10
while time.time() < end:
    saved.put(1, 1, [time.time()])
    time.sleep({period})
"""


def scenario(job):
    ranks = large, small, _ = job.ranks(3, retry_for=0, memory="2G")
    together(ranks, "saved = store.checkpoints('model', parts=3); saved.resume(1)")
    large.must("a = numpy.ones(25_000_000)")
    alone = large(PUT)
    small.must("saved.put(1, 1, [0.0])")
    if not CONTROL:
        small.start(AGAIN.format(period=alone / 4))
    took = large(PUT)
    print(f"alone {alone:.2f} s; beside puts every {alone / 4:.2f} s, for 10 s: {took}")
    return isinstance(took, float) and took > 9.5 and "the put ended only once the other writer did"


run(scenario)
