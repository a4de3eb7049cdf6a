#!/usr/bin/python3
"""Runs one case, and judges its outcome by the marks at its top. See README.md.

usage: tests/cases/run.py FOLDER/NAME [--control]
"""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from support.network import Host  # noqa: E402
from support.withheld import Withheld  # noqa: E402

CASES = Path(__file__).resolve().parent
SOURCE = CASES.parent.parent
BUILD = Path(os.environ.get("HOLDFAST_BUILD", SOURCE / "build")).resolve()
CORES = 4
SECONDS = 900
PASSED, FAILED, SKIPPED = 0, 1, 77
NO_FAULT, FAULT, NOT_SET_UP = 0, 1, 2

# Python exits with 1 after an exception, which would pass for the fault.
STARTER = """
import os, runpy, sys, traceback
del sys.argv[0]
try:
    runpy.run_path(sys.argv[0], run_name="__main__")
except SystemExit as end:
    if not isinstance(end.code, str):
        raise
    print(end.code)
    sys.exit(2)
except BaseException:
    traceback.print_exc()
    sys.exit(2)
"""


def lacks(need):
    if need in ("zarr", "conda", "scrontab", "torch"):
        return f"CASES_{need.upper()}_PATH" not in os.environ
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        return True
    return need == "slurm" and not shutil.which("slurmd")


def take_cores(count):
    """Keeps to cores that no other case has, as some crowd the first or last that they may use."""
    locks = {}  # Held until this process ends.
    with (BUILD / "case-cores.lock").open("w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        for core in sorted(os.sched_getaffinity(0)):
            lock = os.open(BUILD / f"case-core-{core}.lock", os.O_CREAT | os.O_WRONLY)
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                locks[core] = lock
            except BlockingIOError:
                os.close(lock)
            if len(locks) == count:
                os.sched_setaffinity(0, locks)
                return
        for lock in locks.values():
            os.close(lock)


def play(script, arguments, needs):
    """Gives the script's exit code, or None if it did not end in time, and its output."""
    path = f"{CASES}/support:{BUILD}/python"
    if "zarr" in needs:
        path += ":" + os.environ["CASES_ZARR_PATH"]
    env = {**os.environ, "HOLDFAST_BUILD": str(BUILD), "PYTHONPATH": path}
    # A file, since a process that the case leaves behind would keep a pipe open.
    with tempfile.TemporaryFile("a+", errors="replace") as output:
        case = subprocess.Popen(
            [sys.executable, "-B", "-u", "-c", STARTER, script, *arguments],
            cwd=SOURCE,
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        try:
            code = case.wait(SECONDS)
        except subprocess.TimeoutExpired:
            code = None
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(case.pid, signal.SIGKILL)
        output.seek(0)
        return code, output.read()


def judge(code, mark):
    """Gives the test's exit code and the reason. `mark` is the case's "Expected to fail" line."""
    if code not in (NO_FAULT, FAULT):
        return FAILED, f"The case could not be set up, or did not end (exit code {code})."
    if not mark:
        return (FAILED, "The fault showed.") if code == FAULT else (PASSED, "No fault.")
    if code == FAULT:
        return SKIPPED, "The fault showed, as expected."
    if "in some runs" in mark:
        return SKIPPED, "The fault did not show in this run."
    return FAILED, "The fault did not show. If it is fixed, remove the case's mark."


def main(name, *arguments):
    script = (CASES / name).with_suffix(".py")
    text = script.read_text()
    needs = re.findall(r"^# Needs: (root|slurm|zarr|conda|scrontab|torch)\.$", text, re.MULTILINE)
    if missing := [need for need in needs if lacks(need)]:
        print(f"Not run: it needs {' and '.join(missing)}. See tests/cases/README.md.")
        return SKIPPED
    mark = re.search(r"^# Expected to fail.*", text, re.MULTILINE)
    if "SHARES_CORES" not in os.environ:  # See tests/schedule.
        take_cores(CORES)
    if not lacks("root") and "\n# Needs: network.\n" not in text:
        Host().enter()  # Ranks dial the ports of the dead, which another test may have by then.
    host = Withheld()
    code, output = play(script, arguments, needs)
    print(output, end="")
    may_be_late = code in (FAULT, NOT_SET_UP) and "process ended" not in output
    if "\n# Needs: quiet cores.\n" in text and may_be_late and (why := host.stop()):
        print(f"Not judged: it needs quiet cores, and {why}.")
        return SKIPPED
    verdict, reason = judge(code, mark[0] if mark and "--control" not in arguments else None)
    print(reason)
    return verdict


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 1 else __doc__)
