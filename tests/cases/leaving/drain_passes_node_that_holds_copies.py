"""`drain` says that a node can be switched off, while a rank that restarted on it holds copies
and a seat.
"""

import signal
import subprocess
import time

from job import BUILD, CONTROL, run

SIZE = 12


def scenario(job):
    ranks = job.launch(SIZE, lambda r: {"node": f"n{r // 2}"})
    assert ranks[0]("for i in range(100): store.put(f'key{i}', b'value')") is None
    drain = subprocess.Popen(
        [BUILD + "/bin/holdfast", "drain", "n3", "--timeout", "20"],
        env=job.env(),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        ranks[0]("while 6 not in store.down_ranks(): time.sleep(0.001)")
        drain.send_signal(signal.SIGSTOP)
        time.sleep(1)
        ranks[6].kill()
        ranks[6] = job.spawn(6, SIZE, node="spare" if CONTROL else "n3")
        assert (got := ranks[6].answer()) == "open", got
        time.sleep(2)
        drain.send_signal(signal.SIGCONT)
        print(drain.communicate(timeout=30)[0])
    finally:
        drain.kill()
    held = sum(6 in job.holders(f"key{i}") for i in range(100))
    if drain.returncode == 0 and held and not CONTROL:
        return f"drain succeeded, and n3 holds copies of {held} of 100 keys"


run(scenario)
