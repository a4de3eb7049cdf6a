"""Ranks that all go back with `latest`, wait at the store's barrier and then put at once get
`Conflict`, and the step is not saved. There is no fault.

Rank 0 had put its part of step 2. Both go back to a copy in memory, and rank 1 puts 3 ms after rank 0.
With --control it waits until rank 0's put has ended.
"""

# Expected to fail in some runs: bug 695.

from procs import CONTROL, run, together

TURNS = 10


def scenario(job):
    ranks = job.ranks(3, memory="1GiB")
    model, ended = ranks[:2], []
    for turn in range(TURNS):
        together(model, f"saved = store.checkpoints('model{turn}', 2); saved.latest()")
        together(ranks, f"store.barrier('start{turn}')")
        assert together(model, "saved.put(1, store.rank, [1])") == [None, None]
        model[0].must("saved.put(2, 0, [1])")
        assert together(model, "state = numpy.ones(2_000_000); saved.latest()") == [1, 1]
        together(ranks, f"store.barrier('back{turn}')")
        put = "time.sleep(0.003 * store.rank); saved.put(2, store.rank, state)"
        ended.append([rank(put) for rank in model] if CONTROL else together(model, put))
    refused = sum("Conflict" in puts for puts in ended)
    return refused and f"{refused} of {TURNS} rollbacks ended Conflict"


run(scenario)
