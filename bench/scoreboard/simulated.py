"""Runs a scene in the simulator, and gives its figures the names that real scenes use."""

from __future__ import annotations

import json
import subprocess
from pathlib import Path
from typing import Any

from .scene import BrokenPromise, Figures, Simulated, Unsupported

Report = dict[str, Any]


def simulate(build: Path, *words: str) -> Report:
    done = subprocess.run(
        [build / "bin/holdfast", "sim", *words, "--json"], capture_output=True, text=True
    )
    if not done.stdout.startswith("{"):
        raise RuntimeError(f"holdfast sim exited with {done.returncode}: {done.stderr}")
    report: Report = json.loads(done.stdout)
    if "violation" in report:
        raise BrokenPromise(report["violation"])
    return report


def words_of(job: Simulated, seed: int) -> list[str]:
    words = job.options.split()
    latest = {**dict(zip(words[::2], words[1::2])), "--seed": str(seed)}
    return [word for pair in latest.items() for word in pair]


def of_blocks(blocks: Report) -> Figures:
    if not blocks.get("calls"):
        return {}
    figures = {"block_stall_ms": blocks["stall_ms"], "block_failed": blocks["errors"]}
    for burst in blocks.get("bursts", ()):
        figures["burst_s"] = burst["seconds"]
        figures["goodput_mb_s"] = burst["bytes"] / burst["seconds"] / 1e6
        if "blocks" in burst:  # Release 0.6.0 does not count them.
            figures["codings_a_block"] = blocks["block_coded"] / burst["blocks"]
        figures["blocks_stored_whole"] = blocks["block_stored_whole"]
    return figures


def noise(job: Simulated, build: Path, seed: int) -> Figures:
    usage = subprocess.run(
        [build / "bin/holdfast", "sim", "--help"], capture_output=True, text=True
    )
    if "\n  noise " not in usage.stdout:
        raise Unsupported("this build has no `holdfast sim noise`")
    report = simulate(build, "noise", *words_of(job, seed))
    others, own = report["other_ranks"], report["own_ranks"]
    figures = {
        "small_p50_ms": others["p50_ms"],
        "small_p99_ms": others["p99_ms"],
        "small_failed": others["errors"],
        "small_stall_ms": report["stall_ms"],
        "longest_call_s": others["longest_ms"] / 1000,
        "core_us_a_call": report["microseconds_a_call"],
        "messages_a_call": report["messages_a_call"],
        **of_blocks(report.get("blocks", {})),
        "repair_mb": report["repair_bytes"] / 1e6,
        "views": report["views"],
        "healthy_suspensions": report["suspensions_of_healthy_ranks"],
    }
    if own["calls"]:
        figures |= {
            "own_p50_ms": own["p50_ms"],
            "own_p99_ms": own["p99_ms"],
            "own_failed": own["errors"],
        }
    return figures


def scale(job: Simulated, build: Path, seed: int) -> Figures:
    report = simulate(build, "--scale", *words_of(job, seed))
    during = report["through_faults"]
    figures = {
        "small_p99_ms": during["p99_ms"],
        "small_failed": during["errors"],
        "small_stall_ms": during["stall_ms"],
        **of_blocks(report["blocks"]),
        "views": during["views"],
        "healthy_suspensions": report["end"]["healthy_ranks_suspended"],
    }
    if lost := during["bytes_lost"]:
        figures["repair_mb"] = during["repair_bytes"] / 1e6
        figures["blocks_rewritten"] = report["blocks"]["block_rewritten"]
        figures["repair_over_lost"] = during["repair_bytes"] / lost
        if "bytes_between_nodes" in during:  # Release 0.6.0 does not count them.
            idle = report["idle"]["mean_rank"]["bytes_sent_a_second"] * report["job"]["ranks"]
            extra = during["bytes_between_nodes"] - idle * during["seconds"]
            figures["sent_over_lost"] = extra / lost
    return figures


def seeds(job: Simulated, build: Path, seed: int) -> Figures:
    """Each run searches other seeds. Harm by overload is counted, and any other violation fails."""
    first = (seed - 1) * job.seeds + 1
    span = f"{first}..{first + job.seeds - 1}"
    report = simulate(build, "--overload-alone", "--seeds", span, "--most-failures", "1000000")
    failures = dict(report["failures"])
    for number, violation in failures.items():
        if not violation.startswith("overload"):
            raise BrokenPromise(f"seed {number}: {violation}")
    suspending = sum("were suspended" in violation for violation in failures.values())
    return {
        "seeds_with_suspensions": suspending,
        "seeds_with_other_harm": len(failures) - suspending,
    }


def play(job: Simulated, build: Path, seed: int) -> Figures:
    return {"noise": noise, "scale": scale, "seeds": seeds}[job.mode](job, build, seed)
