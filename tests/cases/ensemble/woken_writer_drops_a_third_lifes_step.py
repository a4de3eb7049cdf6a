"""Without resume(), all puts of a second restart's last step succeed and the step is not saved, if a
writer of the first restart puts between them. With --control that writer does not wake.
"""

from procs import CONTROL, run


def start(*life):
    for process, part in life:
        process.must("saved = None; saved = store.checkpoints('model', 3); step = saved.latest()")
        process.must(f"step and saved.get(step, {part}); None")


def scenario(job):
    survivor, woken, first, second, third = job.ranks(5)
    start((survivor, 0), (woken, 1), (first, 2))
    for part, process in enumerate([survivor, woken, first]):
        process.must(f"saved.put(1, {part}, [1])")
    start((survivor, 0), (woken, 1), (second, 2))
    start((second, 2))
    survivor.must("saved.put(2, 0, [2])")
    start((survivor, 0), (third, 1))
    answers = [survivor("saved.put(2, 0, [3])"), second("saved.put(2, 2, [3])")]
    assert CONTROL or woken("saved.put(2, 1, [2])") == "Conflict"
    answers.append(third("saved.put(2, 1, [3])"))
    print(answers, latest := first("store.checkpoints('model', 3, keep=0).latest()"))
    return latest != 2 and answers == [None] * 3 and f"all puts succeed, and latest is {latest}"


run(scenario)
