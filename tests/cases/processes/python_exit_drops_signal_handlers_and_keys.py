"""Python ranks that wait in the close at exit have lost their signal handlers: one handled
SIGUSR1 kills them all, with the keys.
"""

import signal
import subprocess
import sys
import time

from job import BUILD, CONTROL, run

EARLY = f"""
import holdfast, signal
signal.signal(signal.SIGUSR1, lambda *_: None)  # The batch system's warning, which this program handles.
store = holdfast.open()
store.barrier("written")
{"store.close()" * CONTROL}
"""


def scenario(job):
    early = [
        subprocess.Popen(
            [sys.executable, "-B", "-c", EARLY],
            env=dict(job.quiet_env(rank=r, size=8, node=f"n{r}"), PYTHONPATH=BUILD + "/python"),
        )
        for r in range(1, 8)
    ]
    try:
        (last,) = job.ranks(8, [0], retry_for=10)
        last.must("import signal; _ = signal.signal(signal.SIGUSR1, lambda *_: None)")
        last.must("for i in range(100): store.put(f'key/{i}', b'value')")
        assert last("store.barrier('written')") == list(range(8))
        time.sleep(2)  # The others have ended their programs, and serve until rank 0 has too.
        assert all(each.poll() is None for each in early)
        for each in early + [last.process]:
            each.send_signal(signal.SIGUSR1)
        time.sleep(3)
        print("statuses of ranks 1 to 7:", [each.poll() for each in early])
        got = last(
            "import collections; dict(collections.Counter(type(each).__name__ for each in store.get_many([f'key/{i}' for i in range(100)])))"
        )
        print("rank 0 reads:", got)
        return (
            got != {"Item": 100}
            and "a signal that the program handles killed its ranks, and acknowledged keys are gone"
        )
    finally:
        for each in early:
            each.kill()
            each.wait()


run(scenario)
