"""With retry_for, a call ends Unavailable half a second before its time is up, if its rank has just
been paused.

The other ranks are paused, so a get with retry_for=4 cannot be served. Its own rank is paused for a
second meanwhile, and wakes with 0.55 s left. With --control it is not paused.
"""

import time

from lab import CONTROL, get, run, say


def scenario(job):
    caller, *others = job.launch(3, retry_for=4)
    for rank in others:
        rank.pause()
    caller.start(get, "key")
    time.sleep(2.45)
    if not CONTROL:
        caller.pause()
        time.sleep(1)
        caller.resume()
    how, took = caller.answer()
    say(how, took)
    if took < 3.8:
        return f"the get ended {how} after {took} s of 4"


if __name__ == "__main__":
    run(scenario)
