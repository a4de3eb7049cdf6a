"""A thin rank that only waits wakes so often that some hundreds fill a core."""

# Expected to fail: bug 4523.

from thin_job import play

WAKES = """
import resource
def wakes():
    return resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
before = wakes()
try:
    store.wait('never', timeout=3)
except holdfast.Error:
    pass
(wakes() - before) / 3
"""


def scenario(job):
    rate = job.start()[2](WAKES)
    return f"it woke {rate:.0f} times a second" if rate > 8 else None


play(scenario)
