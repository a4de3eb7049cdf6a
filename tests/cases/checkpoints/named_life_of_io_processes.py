"""A model of guests in which all start and only some put, beside a monitor and with no barrier,
saves in every life if it names them. Its earlier lives are refused.
"""

from job import CONTROL, run


def scenario(job):
    job.ranks(3)
    monitor = job.guest()
    monitor.must("saved = store.checkpoints('member', 2)")
    earlier = []
    for life in range(3):
        member = [job.guest() for _ in range(2 if CONTROL else 4)]
        writers, steps = member[-2:], []
        for process in reversed(member):
            steps.append(process(f"saved = store.checkpoints('member', 2); saved.resume({life})"))
            monitor("saved.latest()")
            if process in writers:
                process.must(f"saved.put({life + 1}, {writers.index(process)}, [{life}])")
            if earlier and (late := earlier[0](f"saved.put({life + 1}, 0, [-1])")) != "Conflict":
                return f"the put of an earlier life gives {late}"
        lives = monitor("[int(saved.get(saved.latest(), part)[0]) for part in (0, 1)]")
        if steps != [life or None] * len(member) or lives != [life, life]:
            return f"life {life} resumes from {steps}, and saves {lives}"
        writers[1].must(f"saved.put({life + 2}, 1, [{life}])")
        earlier = writers
    return False


run(scenario)
