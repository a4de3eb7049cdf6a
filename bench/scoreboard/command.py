"""Runs fixed loads on real processes and in the simulator, checks the answers, and prints figures.

It exits with 1 if a run broke a promise, with 2 if one failed otherwise, and with 77 if none could
run here. A missed target is only marked. See docs/contributing/scoreboard.md.
"""

from __future__ import annotations

import argparse
import json
import os
import signal
import sys
from dataclasses import asdict
from fnmatch import fnmatchcase
from pathlib import Path

from .run import BROKEN, FAILED, FOLDER, MEASURED, Run, play, run
from .scene import Scene
from .scenes import SCENES
from .table import summarize, table


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/scoreboard", description=__doc__)
    parser.add_argument(
        "scenes", nargs="*", help="names, patterns such as 'flood-*', or groups; all but 'large'"
    )
    parser.add_argument("--list", action="store_true", help="only describe the scenes")
    parser.add_argument(
        "--build", type=Path, action="append", help="give it again for builds that take turns"
    )
    parser.add_argument("--runs", type=int, default=3, help="of each scene on each build")
    parser.add_argument("--first-seed", type=int, default=1, help="each run takes the next")
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write every run to it")
    parser.add_argument(
        "--miniature", action="store_true", help="shrink the jobs, so that figures mean nothing"
    )
    parser.add_argument("--play", help=argparse.SUPPRESS)
    options = parser.parse_args()

    if options.runs < 1 or options.first_seed < 1:
        parser.error("--runs and --first-seed must be at least 1")
    options.build = [path.resolve() for path in options.build or [FOLDER.parents[1] / "build"]]
    if len(set(options.build)) < len(options.build):
        parser.error("a build is given twice")
    for build in () if options.list else options.build:
        if not (build / "bin/holdfast").exists():
            parser.error(f"{build} is no build: it lacks bin/holdfast")
    for word in options.scenes:
        if not named([word]):
            parser.error(f"no scene or group matches {word!r}; --list shows them")
    return options


def named(words: list[str]) -> list[Scene]:
    """A large scene is chosen only by its own name or its group's, and by no pattern."""

    def matches(scene: Scene, word: str) -> bool:
        is_pattern = scene.group != "large" and fnmatchcase(scene.name, word)
        return is_pattern or word in (scene.name, scene.group)

    return [scene for scene in SCENES.values() if any(matches(scene, word) for word in words)]


def run_in_turn(scene: Scene, options: argparse.Namespace) -> dict[str, list[Run]]:
    runs: dict[str, list[Run]] = {str(build): [] for build in options.build}
    for turn in range(options.runs):
        for build in options.build[:: -1 if turn % 2 else 1]:
            done = run(scene, build, options.first_seed + turn, options.miniature)
            runs[done.build].append(done)
            progress = (
                f"{scene.name}, seed {done.seed}, {build}: {done.outcome} in {done.seconds} s"
            )
            print(progress, file=sys.stderr, flush=True)
    return runs


def main() -> int:
    options = arguments()
    if options.play:
        play(SCENES[options.play], options.build[0], options.first_seed, options.miniature)
    if options.list:
        for scene in named(options.scenes or ["*", "large"]):
            print(f"{scene.group:7} {scene.name:25} {scene.about}")
        return 0

    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, signal.default_int_handler)  # So that the run is ended too.
    scenes: dict[str, object] = {}
    report = {
        "cores": len(os.sched_getaffinity(0)),
        "miniature": options.miniature,
        "scenes": scenes,
    }
    outcomes: set[str] = set()
    for scene in named(options.scenes or ["*"]):
        runs = run_in_turn(scene, options)
        outcomes.update(each.outcome for some in runs.values() for each in some)
        print(table(scene, runs), flush=True)
        scenes[scene.name] = {
            "targets": scene.targets,
            "builds": {
                build: {"figures": summarize(scene, some), "runs": [asdict(each) for each in some]}
                for build, some in runs.items()
            },
        }
        if options.json:
            options.json.write_text(json.dumps(report, indent=1) + "\n")
    return (
        1 if BROKEN in outcomes else 2 if FAILED in outcomes else 0 if MEASURED in outcomes else 77
    )
