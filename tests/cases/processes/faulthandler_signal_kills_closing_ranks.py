"""Python ranks that wait in the close at exit die of a signal that `faulthandler.register` or a late exit function handled,
and the keys with them.
"""

import signal
import subprocess
import sys
import time

from job import BUILD, CONTROL, run

HANDLE = "import faulthandler, signal; faulthandler.register(signal.SIGUSR1)"  # Prints a traceback.
EARLY = f"""
{HANDLE}
import atexit; atexit.register(signal.signal, signal.SIGUSR2, lambda *_: None)
{"signal.signal(signal.SIGUSR2, lambda *_: None)" * CONTROL}
import holdfast
store = holdfast.open()
store.barrier("written")
{"store.close()" * CONTROL}
"""


def scenario(job):
    early = [
        subprocess.Popen(
            [sys.executable, "-B", "-c", EARLY],
            env=dict(job.quiet_env(rank=r, size=8, node=f"n{r}"), PYTHONPATH=BUILD + "/python"),
            stderr=subprocess.DEVNULL,
        )
        for r in range(1, 8)
    ]
    try:
        (last,) = job.ranks(8, [0], retry_for=5)
        last.must(HANDLE)
        last.must("for i in range(100): store.put(f'key/{i}', b'value')")
        assert last("store.barrier('written')") == list(range(8))
        time.sleep(2)  # The others have ended their programs, and serve until rank 0 has too.
        assert all(each.poll() is None for each in early)
        for each in early + [last.process]:  # The user asks where the job hangs.
            each.send_signal(signal.SIGUSR1)
        for each in early:
            each.send_signal(signal.SIGUSR2)
        time.sleep(2)
        print("statuses of ranks 1 to 7:", [each.poll() for each in early])
        got = last(
            "sum(isinstance(each, holdfast.Item) for each in store.get_many([f'key/{i}' for i in range(100)]))"
        )
        return got != 100 and f"a handled signal killed ranks, and {got} of 100 keys can be read"
    finally:
        for each in early:
            each.kill()
            each.wait()


run(scenario)
