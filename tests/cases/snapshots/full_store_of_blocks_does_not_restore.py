"""The last snapshot of a full store of large values does not restore with the same settings."""

# No fault. Five ranks with 128 MiB each take 32 MiB blocks until they are full. --control gives the restore 256 MiB.

from saving import CONTROL, main

FILL = """
import holdfast
with holdfast.open(retry_for=20) as store:
    for n in range(1, 40 if store.rank == 0 else 0):
        try: store.put(f"k{n}", bytes(32 << 20))
        except holdfast.Full: pass
"""
READ = "import holdfast; holdfast.open().close()"


def scenario(place):
    job = place.run(5, FILL, snapshot_dir=place.saved, memory="128MiB", copies=3)
    assert job.wait(60) == 0 and place.listing(), job.output()
    print(job.output())
    failed = 0
    for _ in range(8):
        job = place.run(
            5, READ, restore=place.saved, memory="256MiB" if CONTROL else "128MiB", copies=3
        )
        if job.wait(60) != 0:
            assert "does not fit" in job.output(), job.output()
            failed += 1
    return failed and f"{failed} of 8 restores ended with 'the snapshot does not fit'"


main(scenario)
