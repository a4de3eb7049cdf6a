"""A thin rank waits on after its storers have failed, joins another's job, or closes a dead one."""

from job import opened, together
from thin_job import ALL, WIDTH, expect, expect_barrier, expect_down, play


def through_rendezvous(job):
    def settings(rank):
        own = f"{job.root}/host{rank // WIDTH}"
        return {"dir": own, "rendezvous": "127.0.0.1:21743", "secret": "x" * 16}

    ranks = opened([job.rank(rank, **settings(rank)) for rank in ALL])
    expect_barrier(ranks, "all", ALL)
    expect("closes", together(ranks, "store.close(20)"), [None] * len(ALL))
    job.kill_all()


def scenario(job):
    through_rendezvous(job)

    early = job.rank(3, waits=True)
    early.must("None")
    early.start("open")
    for rank in (0, 1):
        job.rank(rank, copies=3 + rank)
    print(said := early.answer(30))
    expect("it hears why the start failed", "HOLDFAST_COPIES" in said, True)
    job.kill_all()

    ranks = job.start(job="first", dir=job.root + "/second")
    ranks[3].kill()
    expect_down(ranks[:1], [3], within=2)
    stranger = job.rank(3, job="other", dir=job.root + "/second", timeout=1).answer()
    expect("a rank of another batch job is refused", '"first"' in stranger, True)

    for rank in ALL:
        if rank % WIDTH < 2:
            ranks[rank].kill()
    closes = together([ranks[2], ranks[18]], "store.close(30)")
    expect("closes of a job that has died", closes, ["Error"] * 2)


play(scenario)
