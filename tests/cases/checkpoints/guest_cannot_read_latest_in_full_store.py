"""In a full store a guest's checkpoints.latest() ends Full, so it cannot find the step to read."""

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(3, memory="4M")
    ranks[0].must("store.checkpoints('model').put(1, 0, numpy.ones(3))")
    if not CONTROL:
        ranks[0].must("""
for size in (10000, 100, 0):
    for i in range(3000):
        try: store.put(f'{size}/{i}', bytes(size))
        except holdfast.Full: pass""")
    rank, guest = (each("store.checkpoints('model').latest()") for each in (ranks[1], job.guest()))
    print(f"latest() gives {rank} to a rank, and {guest} to a guest")
    assert rank == 1
    return guest != 1 and "a guest cannot find the checkpoint to read"


run(scenario)
