"""A job of 4 nodes of 5 ranks, of which 2 store. The last node has only 4."""

import time

from job import Job, opened, together

SIZE, WIDTH, STORERS = 19, 5, 2
ALL = list(range(SIZE))


class ThinJob(Job):
    def rank(self, rank, **settings):
        settings = {"storers": STORERS, "ranks_per_node": WIDTH, "log": "off", **settings}
        return self.spawn(rank, SIZE, **{"node": f"n{rank // WIDTH}", **settings})

    def start(self, **settings):
        return opened([self.rank(rank, **settings) for rank in ALL])


def expect(what, got, wanted):
    if got != wanted:
        raise Fault(f"{what}: {got}, and not {wanted}")


class Fault(Exception):
    pass


def expect_down(askers, wanted, within):
    began = time.monotonic()
    while (got := together(askers, "store.down_ranks()")) != [wanted] * len(askers):
        if time.monotonic() > began + within:
            expect(f"down after {within} s", got, wanted)
        time.sleep(0.02)
    print(f"down {wanted} after {time.monotonic() - began:.2f} s")


def expect_barrier(ranks, name, numbers):
    got = together([ranks[each] for each in numbers], f"store.barrier({name!r}, 20)")
    expect(f"the barrier {name}", got, [numbers] * len(numbers))


def play(scenario):
    def judged(job):
        try:
            return scenario(job)
        except Fault as fault:
            return str(fault)

    ThinJob.play(judged)
