"""A node crashes before it has synced its file of an emergency save, and the next job reads on.

The save is published while each sync hangs, and must not report success until it has ended. All
are killed. Then each file in turn is truncated, zeroed or removed, as such a crash may leave it.
The next job must fail and name the snapshot, or read the last value. An older snapshot lies beside
it, and must still be whole. The control spoils nothing.
"""

import os
import shutil
import signal
from pathlib import Path

import slow_disk
from loading import until_touched
from saving import CONTROL, HOLDFAST, main, until

READER = """if 1:
    import holdfast
    with holdfast.open() as store: print("READ", store.get("key").value)"""
HARMS = {
    "emptied": lambda file: os.truncate(file, 0),
    "truncated": lambda file: os.truncate(file, file.stat().st_size - 1),
    "zeroed": lambda file: file.write_bytes(bytes(file.stat().st_size)),
    "zeroed at its end": lambda file: file.write_bytes(file.read_bytes()[:-16] + bytes(16)),
    "removed": Path.unlink,
}


def save_and_crash(place):
    """Returns the fault, if a success was reported falsely."""
    hold = f'if (access("{place.root}/slow", F_OK) == 0) {{ {until_touched(place, "go")}; }}'
    serve = [*slow_disk.on_sync(place, hold), HOLDFAST, "serve"]
    place.ranks(3, serve, **place.saving(snapshot_keep=1))
    until(lambda: place.tool("put", "key", "old")[0] == 0, "a put")
    place.until_safe(3)
    assert place.tool("snapshot")[0] == 0
    assert place.tool("put", "key", "new")[0] == 0
    place.touch("slow")
    save = place.start([HOLDFAST, "snapshot", "--hasty"])
    until(lambda: "snapshot-000002" in place.listing(), "the save's name")
    if place.tool("put", "key", "late")[0] == 0:
        return "a write was acknowledged after the save"
    if save.poll() == 0:
        return "the save reported success before its files were synced"
    for process in place.processes:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    return None


def scenario(place):
    if fault := save_and_crash(place):
        return fault
    newest, sound = Path(place.saved, "snapshot-000002"), Path(place.root, "sound")
    shutil.copytree(newest, sound)
    if "old" not in place.tool("get", "--snapshot", place.saved + "/snapshot-000001", "key")[1]:
        return "the older snapshot was removed for one that may not last"
    trials = [(file.name, harm) for file in sorted(sound.iterdir()) for harm in HARMS]
    for name, harm in [("no file", "")] if CONTROL else trials:
        if harm:
            HARMS[harm](newest / name)
        job = place.run(1, READER, restore=place.saved)
        code, text = job.wait(100), job.output()
        is_refused = harm and code != 0 and "READ" not in text and newest.name in text
        print(name, harm, "is refused" if is_refused else "is read")
        if not is_refused and (code != 0 or "READ b'new'" not in text):
            return f"with {name} {harm}, the next job ended with {code}: {text}"
        shutil.rmtree(newest)
        shutil.copytree(sound, newest)
    return None


main(scenario)
