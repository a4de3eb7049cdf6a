"""Runs 256 ranks on two cores, which are offered far more calls than they can serve."""

import json
import os
import subprocess

from place import CONTROL, HOLDFAST, check_answers, give_up

JOB = "--nodes 32 --ranks-per-node 8 --nodes-per-domain 8"
DATA = "--ledger 200 --blocks 16MiB --largest-block 1MiB"
LOAD = "--rate 1 --probe-rate 0.5" if CONTROL else "--rate 800 --probe-rate 20"


def report(options):
    """Gives the report of `holdfast chaos`, in which no answer may be wrong."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    arguments = f"chaos --loopback --quiet --json {JOB} {LOAD} {DATA} {options}".split()
    done = subprocess.run([HOLDFAST, *arguments], stdout=subprocess.PIPE, text=True)
    try:
        got = json.loads(done.stdout)
    except ValueError:
        give_up("holdfast chaos gave no report")
    shown = "kept slowest_call_ms slowest_unstarved_ms stall_ms calls_per_second healthy_suspensions calls_checked"
    print({name: got[name] for name in shown.split()})
    check_answers([promise for promise in ("P1", "P2", "P3") if not got["kept"][promise]])
    return got
