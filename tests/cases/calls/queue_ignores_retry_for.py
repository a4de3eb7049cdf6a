"""With retry_for, one old error in a queue makes later calls to a healthy job end Unavailable at
once.
"""

import time

from job import CONTROL, run

RETRY_FOR = 8


def scenario(job):
    ranks = job.ranks(3, retry_for=RETRY_FOR, memory="512MiB")
    ranks[0].must("queue = store.queue(); block = bytes(1 << 20); Call = holdfast.Call")
    for rank in ranks[1:]:
        rank.pause()
    ranks[0].must("queue.submit([Call.put('early', b'x')]); None")
    time.sleep(RETRY_FOR + 1)  # That one call has rightly failed by now.
    for rank in ranks[1:]:
        rank.resume()
    time.sleep(3)
    assert isinstance(ranks[0]("store.put('healthy', b'x')"), int)
    if CONTROL:
        ranks[0].must("queue.collect(); None")
    took, count, errors = ranks[0]("""
began = time.monotonic(); errors = []
tags = queue.submit([Call.put(f'block/{i % 20}', block) for i in range(400)])
while finished := queue.collect():
    errors += [(time.monotonic() - began, repr(r)) for tag, r in finished if tag in tags and isinstance(r, holdfast.Error)]
time.monotonic() - began, len(tags), errors""")
    print(
        f"{len(errors)} of {count} puts to the healthy job failed; all had ended after {took:.2f} s; first: {errors[:1]}"
    )
    early = [when for when, _ in errors if when < RETRY_FOR - 1]
    return (
        early
        and f"{len(early)} calls with retry_for={RETRY_FOR} ended Unavailable within {max(early):.2f} s"
    )


run(scenario)
