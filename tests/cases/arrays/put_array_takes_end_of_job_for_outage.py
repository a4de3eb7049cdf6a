"""The job closes during a guest's put of a large array. The put ends Unavailable at once, though it
has a long retry_for, and should end Closed.

With --control the job closes just before the put.
"""

from job import CONTROL, run, together
from place import until

PUT = """
array = numpy.arange(3e6)
while True:
    store.put_array(str(os.getpid()), array)
"""


def scenario(job):
    ranks = job.ranks(3, memory="512MiB")
    guests = [job.guest(retry_for=600) for _ in range(3)]
    if CONTROL:
        together(ranks, "store.close()")
    for guest in guests:
        guest.start(PUT)
    if not CONTROL:
        until(lambda: ranks[0]("len([*store])") == len(guests), "each guest's first array")
        together(ranks, "store.close()")
    ends = [guest.answer() for guest in guests]
    return "Unavailable" in ends and f"the puts ended {ends}"


run(scenario)
