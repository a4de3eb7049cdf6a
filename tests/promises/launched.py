"""A rank or member under `holdfast launch`. It runs by itself, and marks its stages by files."""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import holdfast
from client import Client
from rank import Rank, crash

MIX = dict(hot=20, warm=20, cold=10, race=20, count=10, batch=2, shelf=3, scan=0.2)
PROBES = [f"probe/{index}" for index in range(96)]


def main(folder: Path) -> None:
    threading.excepthook = crash
    is_member = "HOLDFAST_MEMBER" in os.environ
    number = int(os.environ["HOLDFAST_MEMBER" if is_member else "HOLDFAST_RANK"])
    # Not HOLDFAST_RESTARTS, which a rank may have twice: after a failure, and then on a spare.
    for restarts in itertools.count():
        label = f"{folder.name}{number}-{restarts}"
        with contextlib.suppress(FileExistsError):
            (folder / f"{label}.calls").touch(exist_ok=False)
            break
    facts = {"number": number, "restarts": restarts, "host": os.uname().nodename}
    facts |= {"space": os.readlink("/proc/self/ns/pid"), "pid": os.getpid()}
    facts["told_restarts"] = int(os.environ.get("HOLDFAST_RESTARTS", -1 if is_member else 0))
    (folder / f"{label}.new").write_text(json.dumps(facts))
    (folder / f"{label}.new").rename(folder / f"{label}.who")
    store = holdfast.attach(timeout=60) if is_member else holdfast.open(timeout=60)
    rank = Rank(Client(store, folder / f"{label}.calls", label))

    def reach(stage: str, until: str, meanwhile: Callable[[], object] = store.alive) -> None:
        (folder / f"{label}.{stage}").touch()
        while not (folder / until).exists():
            meanwhile()
            time.sleep(0.05)

    def read(phase: str) -> None:
        rank.phase(phase)
        keys = json.loads((folder / f"{phase}.json").read_text())
        rank.read(keys if number == 0 else keys[number::8], seconds=30)
        rank.phase("load")

    def probe() -> None:
        if (folder / f"{label}.hang").exists():
            rank.rest(0)
            time.sleep(600)
        if number == 1 and (folder / "probe").exists():
            (folder / "probe").unlink()
            rank.write(PROBES, 0, seconds=31)
            rank.read(PROBES, seconds=31)
            (folder / "probed").touch()

    if not (folder / "go").exists():
        read("restored")
    reach("opened", until="go")
    rank.load(MIX, threads=2, rest=0.04)
    rank.act("lone_model", name=f"model/{number}", is_member=is_member)
    # Only its checkpoints show that it makes progress.
    reach("working", until="rest", meanwhile=probe)
    rank.rest(30)
    reach("rested", until="audit")
    read("audit")
    rank.close()
    (folder / f"{label}.done").touch()


if __name__ == "__main__":
    main(Path(sys.argv[1]))
