"""A member that is paused in its first cycle, and replaced, is not fenced: it mixes into its
successor's checkpoints.
"""

from procs import CONTROL, run, together


def start_life(job, name, life, resumes_from):
    model = [job.guest() for _ in range(2)]
    for part, process in enumerate(model):
        process.must(f"part, life = {part}, {life}")
    assert (
        together(model, f"saved = store.checkpoints({name!r}, 2); saved.latest()")
        == [resumes_from] * 2
    )
    return model


def put(process, step):
    return process(f"saved.put({step}, part, numpy.full(4, life))") or "acknowledged"


def scenario(job):
    reader = job.ranks(5)[0]
    faults = []
    for name in "early", "late":

        def lives(step, name=name):
            return reader(
                f"[int(store.checkpoints({name!r}, 2).get({step}, part)[0]) for part in range(2)]"
            )

        for process in start_life(job, name, 1, None):
            put(process, 1)
            process.kill()
        old, done = start_life(job, name, 2, 1), 1
        if CONTROL:
            done = 2
            for process in old:
                put(process, done)
        for process in old:
            process.pause()
        new = start_life(job, name, 3, done)
        step = done + 1
        if name == "early":
            first = put(new[0], step)
            old[1].resume()
            print(f"early: new 0 {first}, woken 1 {put(old[1], step)}, new 1 {put(new[1], step)}")
        else:
            assert [put(process, s) for s in (step, step + 1) for process in new] == [
                "acknowledged"
            ] * 4
            for process in old:
                process.resume()
            print("late: the woken life's puts:", [put(process, step) for process in old])
        found = lives(step)
        later = [put(process, step + 2) for process in new]
        print(
            f"{name}: step {step} has parts of the lives {found}; the live model's next puts: {later}"
        )
        if name == "late" and "Conflict" in later:
            faults.append("late: the replaced life has fenced the live one")
        if found != [3, 3]:
            faults.append(f"{name}: step {step}, acknowledged to life 3, is of the lives {found}")
    return "; ".join(faults)


run(scenario)
