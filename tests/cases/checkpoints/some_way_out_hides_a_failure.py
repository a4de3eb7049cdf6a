"""Some way out of a store, in some language and role, hides a failure or drops work.

This is the whole table. The roles are guest, rank and drained rank, also as a forked child. The failures
are none, a background put's, and the last snapshot's. A model exits with 0 only if its step is saved,
and otherwise with 1 and the reason. With no failure, an orderly end must save. A guest's task is free
afterwards. With --control nothing fails, and each model closes. Needs gcc, g++, gfortran and NumPy.
"""

import contextlib
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import compiled
import ways_out
from job import BUILD, CONTROL, run
from place import HOLDFAST

CELLS = [("guest", "none"), ("rank", "none")]
if not CONTROL:
    CELLS += [("guest", "put"), ("rank", "put"), ("rank", "snapshot"), ("drained", "put")]
WAYS = [
    (language, way)
    for language, ways in ways_out.WAYS.items()
    for way in ways.split()
    if way in ("close", "with", "destructor") or not CONTROL
]
SERVERS = 6


def program_of(job, language):
    if language == "py":
        return [sys.executable, "-B", "-c", ways_out.PYTHON]
    os.mkdir(folder := f"{job.root}/{language}")
    return [compiled.build(folder, "model." + language, ways_out.SOURCES[language], "-w")]


def start(job, command, **settings):
    env = job.quiet_env(retry_for=60, memory="64MiB", **settings)
    env["PYTHONPATH"] = BUILD + "/python"
    job.all.append(subprocess.Popen(command, env=env, stdin=-1, stdout=-1, stderr=-1, text=True))
    return job.all[-1]


class Model:
    """A rank has a job of its own. Guests and drained ranks share the servers' job."""

    def __init__(self, job, program, language, way, role, failure, **settings):
        self.way, self.role, self.failure = way, role, failure
        self.name = f"{language}-{way}-{role}-{failure}-"
        self.series = f"{job.root}/{self.name}saved"
        if role == "rank":
            settings = {"rank": 0, "size": 1, "dir": f"{job.root}/{self.name}job"}
            settings["snapshot_dir"] = self.series
        resumes = "2" if failure == "put" and role != "drained" else "1"
        self.process = start(job, [*program, way, role, self.name, resumes], **settings)

    def await_ready(self):
        assert self.process.stdout.readline() == "ready\n", (self.name, self.process.stderr.read())

    def go(self):
        if self.failure == "snapshot":
            os.rename(self.series, self.series + ".away")
            open(self.series, "w").close()
        print(file=self.process.stdin, flush=True)

    def fault(self, holdfast, shared):
        code, message = self.process.wait(120), self.process.stderr.read()
        step = None
        with contextlib.suppress(holdfast.Error):
            store = holdfast.open_snapshot(self.series) if self.role == "rank" else shared
            step = store.checkpoints(self.name, keep=0).latest()
        may_fail = self.failure != "none" or self.way.startswith("hasty")
        reason = "last snapshot" if self.failure == "snapshot" else "background put"
        if not (step == 7 if code == 0 else may_fail and code == 1 and reason in message):
            return f"{self.name}: exit code {code}, step {step}, {message!r}"
        if self.role != "guest" or CONTROL:
            return None
        tasks, ledger = [], shared.ledger(self.name[:-1], 1)
        taker = threading.Thread(target=lambda: tasks.append(next(ledger)), daemon=True)
        taker.start()
        taker.join(10 if Model.were_tasks_free else 0.2)
        Model.were_tasks_free &= bool(tasks)
        return not tasks and f"{self.name}: its task is not free"

    were_tasks_free = True


def scenario(job):
    import holdfast

    with ThreadPoolExecutor() as pool:
        built = {each: pool.submit(program_of, job, each) for each in ways_out.WAYS}
    has_drained = ("drained", "put") in CELLS
    size = SERVERS + len(WAYS) * has_drained

    def seat(rank):
        return {"rank": rank, "size": size, "node": f"n{rank}", "snapshot_dir": job.root + "/saved"}

    for rank in range(SERVERS):
        start(job, [HOLDFAST, "serve"], **seat(rank))
    models = []
    for role, failure in reversed(CELLS):
        cell = [
            Model(job, built[language].result(), language, way, role, failure, **settings)
            for rank, (language, way) in enumerate(WAYS, SERVERS)
            for settings in [seat(rank) if role == "drained" else {}]
        ]
        for model in cell:
            model.await_ready()
        if role == "drained":
            got = job.tool("drain", *(f"n{rank}" for rank in range(SERVERS, size)))
            assert got[0] == 0, got
        for model in cell:
            model.go()
        models += cell
    shared = holdfast.attach(job.dir, retry_for=60)
    faults = [fault for model in models if (fault := model.fault(holdfast, shared))]
    print(*faults, sep="\n")
    return faults and f"{len(faults)} of {len(models)} ends went wrong"


run(scenario)
