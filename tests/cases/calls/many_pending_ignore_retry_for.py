"""With retry_for, the calls beyond 131,072 that a rank has pending end Unavailable at once."""

import time

from job import CONTROL, run

SMALL = 100_000 if CONTROL else 129_000


def scenario(job):
    ranks = job.ranks(3, retry_for=120, memory="2GiB")
    ranks[0].must("block = bytes(32 << 10)")
    for rank in ranks[1:]:
        rank.pause()
    ranks[0].must(f"small = store.get_many_async([b'%05x' % i for i in range({SMALL})])")
    ranks[0].must(
        "began = time.monotonic(); large = store.put_many_async([(f'block/{i}', block) for i in range(3000)])"
    )
    time.sleep(1)
    for rank in ranks[1:]:
        rank.resume()
    took, errors = ranks[0](
        """
errors = [repr(r) for r in large.wait() + small.wait() if isinstance(r, holdfast.Error)]
time.monotonic() - began, errors""",
        150,
    )
    print(f"{len(errors)} calls failed; all had ended after {took:.1f} s; first: {errors[:1]}")
    return (
        errors
        and took < 100
        and f"{len(errors)} calls with retry_for=120 failed within {took:.1f} s"
    )


run(scenario)
