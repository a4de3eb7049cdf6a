"""A barrier's gatherer that wakes from a pause opens it without a restarted rank, which is up and
has not arrived.
"""

import time

from job import CONTROL, run, together

SIZE = 8


def scenario(job):
    ranks = job.ranks(SIZE)
    for turn in range(4):
        ranks[7].kill()
        while any(7 not in down for down in together(ranks[:7], "store.down_ranks()")):
            time.sleep(0.1)
        time.sleep(1)
        call = f"store.barrier('step-{turn}')"
        for rank in ranks[:6]:
            rank.start(call)  # Rank 6 still computes.
        time.sleep(0.5)
        if not CONTROL:
            ranks[0].pause()
        time.sleep(1)
        (ranks[7],) = job.ranks(SIZE, [7])
        while 7 in ranks[6]("store.down_ranks()"):
            time.sleep(0.1)
        time.sleep(1)
        ranks[6].start(call)
        time.sleep(1)
        assert ranks[1].answer(0) == "no answer"  # They rightly wait for rank 7.
        ranks[0].resume()
        early = ranks[1].answer(2)
        late = ranks[7](call)
        for rank in ranks[:7]:
            if rank is not ranks[1] or early == "no answer":
                rank.answer()
        print(f"turn {turn}: before rank 7 arrived: {early}; rank 7 then got {late}")
        if early != "no answer":
            return f"the barrier opened with {early}, though rank 7 had been up for 2 s and had not arrived"


run(scenario)
