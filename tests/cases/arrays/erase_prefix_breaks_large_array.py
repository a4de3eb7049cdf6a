"""A large `put_array` beside an `erase_prefix` succeeds, and the array is then neither whole nor
absent, but `Lost` for good.

One rank clears a prefix while four put new fields under it. There is no fault. With --control the
arrays are small enough for one key.
"""

from job import CONTROL, run

ELEMENTS = 1_000_000 if CONTROL else 1_600_000
TURNS = 20


def scenario(job):
    eraser, *writers = job.ranks(5)
    seen = []
    for writer in writers:
        writer.must(f"field = numpy.arange({ELEMENTS}.0)")
    for turn in range(TURNS):
        eraser.must(f"store.put_many((f'{turn}/old/{{i}}', b'x') for i in range(30000)) and None")
        keys = [[f"{turn}/new/{rank}/{i}" for i in range(3)] for rank in range(4)]
        for writer, own in zip(writers, keys):
            writer.start(f"all(store.put_array(key, field) for key in {own})")
        eraser.start(f"time.sleep({turn % 10 * 0.015}); store.erase_prefix('{turn}/').wait()")
        assert all(writer.answer() is True for writer in writers)
        assert isinstance(eraser.answer(), int)
        for key in sum(keys, []):  # All calls have ended.
            seen.append(eraser(f"'absent' if store.get_array('{key}') is None else 'whole'"))
            if seen[-1] == "Lost":
                assert eraser(f"time.sleep(0.2); store.get_array('{key}')") == "Lost"
        eraser(f"store.erase_prefix('{turn}/').wait()")
    print({state: seen.count(state) for state in set(seen)})
    lost = seen.count("Lost")
    return lost and f"{lost} of {len(seen)} acknowledged arrays are Lost in a calm job"


run(scenario)
