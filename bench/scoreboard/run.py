"""One run of one scene on one build, in a process of its own."""

from __future__ import annotations

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import NoReturn

from . import simulated
from .scene import BrokenPromise, Figures, Real, Scene, Unsupported

FOLDER = Path(__file__).resolve().parent
MEASURED, SKIPPED, BROKEN, FAILED = "measured", "skipped", "broke a promise", "failed"


@dataclass
class Run:
    scene: str
    build: str
    seed: int
    outcome: str = FAILED
    why: str = ""
    seconds: float = 0
    figures: Figures = field(default_factory=dict)


def play_real(plan: Real, seed: int) -> Figures:
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        raise Unsupported("real scenes need root and network namespaces")
    # These need NumPy, and read HOLDFAST_BUILD as they load.
    from . import bursts, failures
    from .stage import staged

    scene = getattr(bursts, plan.play, None) or getattr(failures, plan.play)
    with staged(plan, seed) as stage:
        return {name: float(figure) for name, figure in scene(stage).items()}


def play(scene: Scene, build: Path, seed: int, miniature: bool) -> NoReturn:
    """In the run's own process. The last line of its output is the result."""
    job = scene.job.miniature() if miniature else scene.job
    result: dict[str, object]
    try:
        figures = (
            play_real(job, seed) if isinstance(job, Real) else simulated.play(job, build, seed)
        )
        result = {"outcome": MEASURED, "figures": figures}
    except Unsupported as why:
        result = {"outcome": SKIPPED, "why": str(why)}
    except BrokenPromise as why:
        result = {"outcome": BROKEN, "why": str(why)}
    print(f"\n{json.dumps(result)}", flush=True)
    sys.exit(0)


def run(scene: Scene, build: Path, seed: int, miniature: bool) -> Run:
    """However it ends, its processes and files go with it."""
    began, result = time.monotonic(), Run(scene.name, str(build), seed)
    words = [sys.executable, "-B", str(FOLDER), "--play", scene.name, f"--build={build}"]
    words += [f"--first-seed={seed}", *["--miniature"] * miniature]
    with tempfile.TemporaryDirectory(prefix="hf-") as folder, open(f"{folder}/out", "a+") as output:
        child = subprocess.Popen(
            words,
            cwd=FOLDER.parents[1],
            env={**os.environ, "HOLDFAST_BUILD": str(build), "TMPDIR": folder},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        try:
            child.wait(scene.most_seconds)
        except subprocess.TimeoutExpired:
            print(f"It had not ended after {scene.most_seconds} s.", file=output, flush=True)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
        output.seek(0)
        lines = output.read().splitlines()
    if child.wait() == 0:
        vars(result).update(json.loads(lines[-1]))
    else:
        result.why = "\n".join(lines[-30:])
    result.seconds = round(time.monotonic() - began, 1)
    return result
