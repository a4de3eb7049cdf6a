"""For an array above 8 MiB, `get_range` and `holdfast get` succeed with bytes of the head that names its
chunks, where a smaller array gives its elements. With --control the array is smaller.
"""

import subprocess

from job import CONTROL, run
from place import HOLDFAST

MIB = 7 if CONTROL else 9


def scenario(job):
    (rank,) = job.ranks(1, memory="1GiB")
    guest, faults = job.guest(), []
    rank.must(f"_ = store.put_array('field', numpy.full({MIB} << 20, 7, 'u1'))")
    rank.must(f"path = '{job.root}/saved'; _ = store.snapshot(path).wait()")
    for reader, store in (rank, "store"), (guest, "store"), (rank, "holdfast.open_snapshot(path)"):
        assert reader(f"'field' in {store}") is True
        for read in "{}.get_range('field', 2, 8).value", "{}.get_range_into('field', 2, b); b":
            got = reader("b = bytearray(8);" + read.format(store))
            if got not in (b"\7" * 8, "InvalidArgument"):
                faults.append(f"{read.format(store)} gave {got}")
    for mib in [MIB] if CONTROL else [MIB, 65]:
        rank.must(f"_ = store.put_array('field', numpy.full({mib} << 20, 7, 'u1'))")
        env = job.env(retry_for=60)
        done = subprocess.run([HOLDFAST, "get", "field"], env=env, capture_output=True)
        is_right = (
            b"get_array" in done.stderr if mib > 64 else done.stdout.startswith(b"\7" * (mib << 20))
        )
        if not is_right or done.returncode != (mib > 64):
            faults.append(
                f"get of {mib} MiB: exit code {done.returncode}, {len(done.stdout)} bytes"
            )
    return "\n".join(faults)


run(scenario)
