"""The batch node is set down while a job writes, which has given no consent to go back."""

import re
import shlex
import tempfile
import types

import compiled
import slow_disk
from slurm import give_up, play, verdict

# A writer calls `count(store)`, which adds to the writer's own counter and notes the answer.
PROLOGUE = """
import glob, os, pathlib, signal, sys, time, holdfast
def count(store):
    name = f"count-{store.rank if store.rank is not None and store.rank >= 0 else 'guest'}"
    value = store.add(name)
    with open(name, "a") as out: print(value, file=out)
def start(store):
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
if "SLURM_RESTART_COUNT" in os.environ:
    with holdfast.open(retry_for=30) as store:
        for name in glob.glob("count-*") * (store.rank == 0):
            last = (pathlib.Path(name).read_text().split() or [0])[-1]
            print("FINDS", store.add(name, 0), "OF", last, "IN", name, flush=True)
    sys.exit()
"""
GUEST = """
with holdfast.attach("holdfast-1", retry_for=30) as store:
    while True: count(store)
"""
DRAIN = "holdfast drain --dir holdfast-1 n0 --force; await grep -q 'restarted empty' slurm-1.out"

WRITES_ONCE = """
with holdfast.open(retry_for=30) as store:
    count(store), start(store), time.sleep(300)
"""
# Each handler writes once, `pause` seconds after the signal.
WRITES_IN_HANDLER = """
told = []
signal.signal(signal.SIGTERM, lambda *_: told.append(1))
with holdfast.open(retry_for=30) as store:
    start(store)
    while not told: time.sleep(0.01)
    time.sleep({pause})
    count(store)
"""
# The same, and then it ends its process by `ending`, with the store open.
ENDS_IN_HANDLER = """
def on_sigterm(*_):
    time.sleep({pause}), count(store)
    {ending}
signal.signal(signal.SIGTERM, on_sigterm)
store = holdfast.open(retry_for=30)
start(store), time.sleep(300)
"""
ABORTS = """
store = holdfast.open()
start(store)
while True:
    try: count(store)
    except holdfast.Error: os.path.exists("slow") and os.kill(os.getpid(), signal.SIGKILL)
    time.sleep(0.005)
"""
SLOW_TO_TAKE_SIGTERM = """
#define _GNU_SOURCE
#include <dlfcn.h>
int sigtimedwait(void* signals, void* info, void* time) {
  int number = ((int (*)())dlsym(RTLD_NEXT, "sigtimedwait"))(signals, info, time);
  if (number == 15) sleep(3);
  return number;
}
"""
NO_PTRACE = "#include <errno.h>\nlong ptrace(int request, ...) { return errno = EPERM, -1; }"
RAISES_AGAIN = "signal.signal(signal.SIGTERM, signal.SIG_DFL), signal.raise_signal(signal.SIGTERM)"


def set_down_under(
    program,
    writers,
    nodes=6,
    settings=(),
    drains=False,
    has_guest=False,
    write_seconds=0,
    preload="",
    meanwhile="true",
    may_refuse=False,
):
    """Gives the verdict. At least so many `writers` must have been answered, and the requeued job
    must have all that any was told. `write_seconds` is how long the save takes, and the
    commands `meanwhile` run once the node is down. A rank that creates `late` fails the case.
    With `may_refuse`, the requeued job may instead fail without starting its program."""
    delay = f"for (int s = {write_seconds}; s;) s = sleep(s)"
    with tempfile.TemporaryDirectory() as folder:
        wrapper = shlex.join(slow_disk.on_write(types.SimpleNamespace(root=folder), delay))
        output = play(
            f"""sed -i 's|^exec |LD_PRELOAD={preload} exec |' job.sbatch
            sbatch --nodes={nodes} job.sbatch {"--spares 1" * drains} -- {wrapper} "$PYTHON" rank.py
            await test -e ready; {DRAIN if drains else "true"}
            {'"$PYTHON" guest.py 2>/dev/null & await test -s count-guest' if has_guest else "true"}
            sleep 2; touch slow; scontrol update nodename=n0 state=down reason=dimm
            {meanwhile}
            await is_requeued; rm slow; release_requeued; await job_has_ended
            cat holdfast-1/launch.out; test ! -e late || echo LATE""",
            {"rank.py": PROLOGUE + program, "guest.py": PROLOGUE + GUEST},
            ["KillWait=20", *settings],
            timeout=120,
        )
    print("\n".join(line[:200] for line in output.splitlines()))
    if "Restarts=1" not in output:
        give_up("the job was not requeued")
    if may_refuse and "resuming from" not in output:
        verdict(
            ("FINDS" in output and "the program ran again without its store")
            or ("ExitCode=1:0" not in output and "the job did not fail")
        )
    counts = {
        name: (int(found), int(told))
        for found, told, name in re.findall(r"FINDS (\d+) OF (\d+) IN (\S+)", output)
    }
    lost = sum(max(told - found, 0) for found, told in counts.values())
    verdict(
        (lost > 0 and f"{lost} acknowledged adds are lost")
        or ("resuming from" not in output and "the job did not resume")
        or ("may be missing" in output and "the save was not marked as the store's last")
        or ("LATE" in output and "a call blocked for longer than it may")
        or (len(counts) < writers and f"only {len(counts)} of {writers} writers were answered")
    )


def set_down_untraced(handler, allows_ptrace, **options):
    """The same for ranks that have written once, and whose handlers run that statement and call
    `_exit`."""
    handles = f"def end(*_): {handler}; os._exit(0)\nsignal.signal(signal.SIGTERM, end)"
    set_down_at_site(handles + WRITES_ONCE, allows_ptrace, **options)


def set_down_at_site(program, allows_ptrace, **options):
    """For six writers. A preloaded library refuses `ptrace`, as some sites do."""
    with tempfile.TemporaryDirectory() as folder:
        preload = "" if allows_ptrace else compiled.library(folder + "/no_ptrace.so", NO_PTRACE)
        set_down_under(program, 6, preload=preload, **options)


def set_down_with_tasks(program, are_slow):
    """For five writers, whom Slurm signals itself. Slow tasks take each SIGTERM 3 s late."""
    with tempfile.TemporaryDirectory() as folder:
        preload = compiled.library(folder + "/slow.so", SLOW_TO_TAKE_SIGTERM) if are_slow else ""
        set_down_under(program, 5, settings=["ProctrackType=proctrack/linuxproc"], preload=preload)
