"""A large put_array neither returns nor fails while another process erases its prefix now and then.

A janitor erases "scratch/" at a quarter of the time that the put takes alone. With --control it
erases another prefix.
"""

from job import CONTROL, run

PUT = "t = time.time(); store.put_array('scratch/field', a); time.time() - t"
JANITOR = """
end = time.time() + {seconds}
while time.time() < end:
    store.erase_prefix({prefix!r}).wait()
    time.sleep({period})
"""


def scenario(job):
    writer, janitor, _ = job.ranks(3, retry_for=0, memory="2G")
    writer.must("a = numpy.ones(50_000_000)")
    alone = writer(PUT)
    writer("store.erase_array('scratch/field')")
    seconds = max(10, 5 * alone)
    prefix = "other/" if CONTROL else "scratch/"
    janitor.start(JANITOR.format(prefix=prefix, period=alone / 4, seconds=seconds))
    writer.start(PUT)
    took = writer.answer(seconds - 0.5)
    print(f"alone {alone:.2f} s; beside a janitor that rests {alone / 4:.2f} s: {took}")
    return not isinstance(took, float) and f"while the janitor ran, the put gave: {took}"


run(scenario)
