"""An acknowledged put_array above 8 MiB is lost to an erase_if or put_if on the version before
it. No fault is needed.
"""

import time

from job import CONTROL, run

ELEMENTS = 1_000_000 if CONTROL else 4_000_000  # 8 MB is one value; 32 MB is stored in chunks.


def scenario(job):
    ranks = job.ranks(5)
    writer, cleaner, reader = ranks[:3]
    writer.must(f"new = numpy.full({ELEMENTS}, 2.0)")
    lost = {"erase_if": 0, "put_if": 0}
    for call in lost:
        for turn in range(10):
            key = f"{call}/{turn}"
            old = writer(f"store.put_array({key!r}, numpy.ones(3))")
            at = time.time() + 0.1
            writer.start(f"time.sleep(max(0, {at} - time.time())); store.put_array({key!r}, new)")
            arguments = f"{key!r}, {old}" if call == "erase_if" else f"{key!r}, b'expired', {old}"
            cleaner.start(
                f"time.sleep(max(0, {at + 0.001 * (turn + 1)} - time.time())); store.{call}({arguments})"
            )
            put, conditional = writer.answer(), cleaner.answer()
            assert isinstance(put, int), put
            # The conditional write saw the old version or failed. In either order, the new array is there at the end.
            end = reader(f"a = store.get_array({key!r}); a if a is None else bool((a == 2).all())")
            if end is not True:
                lost[call] += 1
                if lost[call] == 1:
                    print(
                        f"old version {old}; put_array gave {put}; {call} at the old version gave {conditional}; get_array gives {end}"
                    )
            reader(f"store.erase_array({key!r})")
    print("acknowledged arrays that were lost, of 10:", lost)
    return (
        any(lost.values())
        and "an acknowledged put_array is lost to a write that was conditional on the version before it"
    )


run(scenario)
