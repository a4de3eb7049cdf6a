"""What the benchmark scripts that stage their own jobs have in common."""

from __future__ import annotations

import argparse
import os
import signal
from collections.abc import Callable
from pathlib import Path

from .stage import NoNamespaces, Setup

SKIPPED = 77


def parser_for(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    parser.add_argument("--library", type=Path, help="the build to measure, if another")
    parser.add_argument("--log", action="store_true", help="show the jobs' events")
    return parser


def exit_code_of(
    count_misses: Callable[[argparse.Namespace, Setup], int], options: argparse.Namespace
) -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the runs clean up.
    build, library = options.build.resolve(), (options.library or options.build).resolve()
    setup = Setup(build, library, sorted(os.sched_getaffinity(0)), log=options.log)
    try:
        return int(count_misses(options, setup) > 0)
    except NoNamespaces as why:
        print(f"Shaped links need a network of their own: {why}")
        return SKIPPED
