"""A model of guests in which all call latest() and only some put can never save a step, with no
fault.
"""

# Expected to fail: bug 196.

from procs import CONTROL, run


def scenario(job):
    job.ranks(3)
    for life in range(4):
        member = [job.guest() for _ in range(4)]  # The processes 1 and 3 gather and write.
        writers = member[1::2]
        for process in writers if CONTROL else member:
            process.must("saved = store.checkpoints('member', 2); step = saved.latest() or 0")
        # MPI_Barrier is here.
        answers = [
            [w(f"saved.put(step + {n}, {part}, numpy.ones(4))") for part, w in enumerate(writers)]
            for n in (1, 2)
        ]
        latest = writers[1]("saved.latest()")
        print(f"start {life}: the puts of two steps give {answers}, and latest is {latest}")
        if latest is not None:
            return life > 0 and f"it took {life + 1} starts"
        for process in member:
            process.kill()
    return "four starts, and no step was saved"


run(scenario)
