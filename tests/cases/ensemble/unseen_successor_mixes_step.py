"""A survivor that resumes as the manual says completes a hung writer's step, if the successor was a
standby that had polled, or frees the handle through which it resumed.

With --control the successor has not polled, and keeps its handle.
"""

from procs import CONTROL, run


def scenario(job):
    reader, faults = job.ranks(3)[0], []
    for how in "standby", "short-handle":
        old, survivor, successor = [job.guest() for _ in range(3)]
        opening = f"saved = store.checkpoints({how!r}, 2)"
        if how == "standby" and not CONTROL:
            successor.must(f"{opening}; saved.latest(); saved.latest()")
        for process in old, survivor:
            process.must(f"{opening}; saved.latest()")
        for process, step, part in (old, 1, 0), (survivor, 1, 1), (old, 2, 0):
            process.must(f"saved.put({step}, {part}, [1])")
        old.pause()
        if how != "standby" or CONTROL:
            successor.must(opening)
        successor.must("_ = saved.get(saved.latest(), 0)")
        if how == "short-handle" and not CONTROL:
            successor.must("del saved")  # As at the end of a function that loads the state.
        survivor.must("_ = saved.get(saved.latest(), 1)")
        put = survivor("saved.put(2, 1, [2])") or "acknowledged"
        reader.must(f"seen = store.checkpoints({how!r}, 2)")
        step = reader("seen.latest()")
        lives = reader(f"[int(seen.get({step}, part)[0]) for part in (0, 1)]")
        print(f"{how}: put {put}; latest is {step}, of the lives {lives}")
        if len(set(lives)) > 1:
            faults.append(f"{how}: the whole step {step} has parts of the lives {lives}")
    return "; ".join(faults)


run(scenario)
