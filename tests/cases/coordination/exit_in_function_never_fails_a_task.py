"""A task that ends each Python guest by sys.exit(1) is never set aside, if the store is a local variable.

With --control it is a global one.
"""

import subprocess
import sys

from job import BUILD, CONTROL, run

GUEST = f"""
import sys, holdfast

def main():
    {"global store" if CONTROL else ""}
    store = holdfast.attach(retry_for=30)
    try:
        for task in store.ledger("work", 1, lease=0.5, max_crashes=2):
            sys.exit(1)
    except holdfast.TaskFailed:
        sys.exit(7)

main()
"""


def scenario(job):
    job.ranks(3)
    command = [sys.executable, "-B", "-c", GUEST]
    env = {**job.quiet_env(), "PYTHONPATH": BUILD + "/python"}
    ends = [subprocess.run(command, env=env, timeout=60, capture_output=True) for _ in range(5)]
    assert not any(b"Traceback" in end.stderr for end in ends), ends
    owners = sum(end.returncode == 1 for end in ends)
    print(f"the task ended {owners} of 5 guests")
    return owners > 2 and "the task was handed out again after two of its owners had failed"


run(scenario)
