"""Times a repair or a leave while calls flood the job."""

from __future__ import annotations

import json
import os
import subprocess
import time
from collections.abc import Callable

from .job import Job
from .trial import Figures, Trial, sleep_until, soon

RANGE_BYTES = 4_000_000
LEAD = 5  # Seconds of flood before the fault.
PATIENCE = 75
POLL_INTERVAL = 0.1


def _holders_of(job: Job, key: str, node: int) -> list[int] | None:
    """The nodes that the view lists, or None if the job gave no answer."""
    enter = ["nsenter", f"--net={job.links.namespaces[node]}"]
    located = subprocess.run(
        [*enter, job.setup.library / "bin/holdfast", "locate", "--json", key],
        env=os.environ | {"HOLDFAST_DIR": str(job.directory / "job")},
        capture_output=True,
        check=False,
    )
    if located.returncode != 0:
        return None
    return [holder["rank"] // job.case.ranks for holder in json.loads(located.stdout)["holders"]]


def repair(job: Job) -> Figures:
    case = job.case
    trial = Trial(job, keys=RANGE_BYTES // case.size)
    if case.puts:
        job.links.unshape()
        trial.store("data")
        job.links.shape()
    ranges = job.stage.do("ranges")["ranges"]
    victims = set(ranges[0]["nodes"][: case.count])
    stricken = [each for each in ranges if victims & set(each["nodes"])]
    watcher = max(range(case.nodes), key=lambda n: all(n not in r["nodes"] for r in stricken))
    trial.callers = [c for c in trial.callers if c.rank // case.ranks not in victims]

    capacity = trial.capacity() if case.times else 0
    start, seconds = soon(), case.seconds or 40
    rate = max(capacity * case.times, 1)
    load = trial.open_loop(rate, start=start, seconds=LEAD + seconds)
    sleep_until(start + LEAD)
    for node in victims:
        job.fail(node, case.fault)
    failed = time.monotonic()

    def time_until(is_done: Callable[[list[int]], bool]) -> float:
        """A range that is done stays so. The result is when the last was first seen to be."""
        last = 0.0
        for each in stricken:
            waited = False
            while time.monotonic() < failed + PATIENCE:
                holders = _holders_of(job, each["key"], watcher)
                if holders is not None and not victims & set(holders) and is_done(holders):
                    break
                waited = True
                time.sleep(POLL_INTERVAL)
            else:
                return float("inf")
            if waited or not last:
                last = time.monotonic() - failed
        return last

    # A view lists a dead holder for as long as the range cannot serve without it.
    keys_back = time_until(lambda _: True) if case.fault != "leave" else None
    full_copies = time_until(lambda holders: len(holders) == job.copies)
    outcomes = load()
    meanwhile = outcomes.goodput(LEAD, LEAD + min(full_copies, seconds))
    return trial.figures(
        outcomes,
        keys_back=keys_back,
        full_copies=full_copies,
        capacity=capacity or None,
        goodput=meanwhile if capacity else None,
    )
