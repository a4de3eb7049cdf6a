"""If two of five nodes fall silent, the last snapshot comes 60 s after their suspension, not 30."""

# Expected to fail in some runs: bug 907.
# In the control only the second falls silent.

import signal
import subprocess
import time

from saving import CONTROL, HOLDFAST, main


def scenario(place):
    ranks = [
        place.rank(rank, 5, [HOLDFAST, "serve"], domain=f"d{rank}", snapshot_dir=place.saved)
        for rank in range(5)
    ]
    assert place.tool("put", "key", "value")[0] == 0
    time.sleep(1)
    for rank in [2] if CONTROL else [1, 2]:
        ranks[rank].send_signal(signal.SIGSTOP)
        time.sleep(1.5)
    stop = place.start([HOLDFAST, "serve", "--stop"])
    try:
        assert stop.wait(40) == 0, stop.output()
    except subprocess.TimeoutExpired:
        return "the job had not closed after 40 s"
    return None


main(scenario)
