"""Judges the second run of a job of site_without_slurm's COUNT."""

import re

from site_without_slurm import starts_of


def lack_of_writes(site, code, output, job="lab"):
    """The fault, unless each rank has started after all that it had put in the first run."""
    starts = {rank: starts_of(rank, output) for rank in range(len(site.names))}
    if code != 0 or not starts[0]:
        return f"the next run did not resume, and ended with {code}"
    first_run = site.read(f"holdfast-{job}/rank-*.out")
    for rank, step in re.findall(r"rank (\d+) has put (\d+)", first_run):
        if any(start < int(step) for start in starts[int(rank)]):
            return f"rank {rank} had put {step}, and resumed after {starts[int(rank)]}"
    return None
