"""Without resume(), all puts of a model's last step succeed, and the step is not saved.

Each form waits between its looks and its puts, as the manual asks. With --control each lacks the
call that raises the doubt, and must save.
"""

from procs import CONTROL, run


def look(processes, name):
    for process in processes:
        process.must(f"saved = store.checkpoints({name!r}, 2); step = saved.latest() or 0")


def put(process, part):
    return process(f"step += 1; saved.put(step, {part}, [step])")


def save(writers):
    assert [put(writer, part) for part, writer in enumerate(writers)] == [None, None]


READ_ALL = "[saved.get(saved.latest(), part) for part in range(2)]; None"


def others_only_look(guests, name):
    writers = guests[1::2]
    look(writers if CONTROL else guests, name)
    return 1, [put(writer, part) for part, writer in enumerate(writers)]


def writer_plots_after_a_restart(guests, name):
    old, new = guests[:2], guests[2:]
    look(old, name)
    save(old)
    old[0].must(READ_ALL)
    look(new, name)
    first = put(new[0], 0)
    if not CONTROL:
        new[0].must(READ_ALL)
    return 2, [first, put(new[1], 1)]


def survivor_runs_ahead(guests, name):
    survivor, hangs, successor, _ = guests
    look([survivor, hangs], name)
    save([survivor, hangs])
    look([successor], name)
    survivor.must("saved.get(saved.latest(), 0); None" if CONTROL else READ_ALL)
    return 2, [put(survivor, 0), put(successor, 1)]


def scenario(job):
    rank = job.ranks(3)[0]
    guests = [job.guest() for _ in range(4)]
    faults = []
    for form in others_only_look, writer_plots_after_a_restart, survivor_runs_ahead:
        name = form.__name__
        step, answers = form(guests, name)
        latest = rank(f"store.checkpoints({name!r}, 2, keep=0).latest()")
        print(f"{name}: the puts of step {step} give {answers}, and latest is {latest}")
        if latest != step and (CONTROL or "Conflict" not in answers):
            faults.append(name)
    return faults and f"the step is not saved, and nobody is told: {faults}"


run(scenario)
