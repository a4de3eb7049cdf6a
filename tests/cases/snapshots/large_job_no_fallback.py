"""In a job of over 256 ranks, a broken newest snapshot is found only once the restore has begun."""

import glob
import os

from saving import BUILD, CONTROL, HOLDFAST, main


def scenario(place):
    def run():  # 256 ranks in the control, and otherwise 264.
        job = place.start(
            [
                HOLDFAST,
                "run",
                "--quiet",
                "--nodes",
                "32" if CONTROL else "33",
                "--ranks-per-node",
                "8",
                "--",
                BUILD + "/bin/ring_c",
            ],
            **place.saving(timeout=60, retry_for=60),
        )
        return job.wait(80), job.output()

    for _ in range(2):
        code, output = run()
        assert code == 0, [line for line in output.splitlines() if " read " not in line]
    # A run saves twice if its saver is suspended meanwhile, so the newest may have a higher number.
    newest = max(glob.glob(place.saved + "/snapshot-??????"))
    os.remove(glob.glob(newest + "/range-7-*")[0])
    code, output = run()
    print(
        "exit code",
        code,
        *[line for line in output.splitlines() if "snapshot" in line][:2],
        sep="\n",
    )
    if code == 0:
        return "the job went back to an older snapshot unasked"
    if "restore failed" in output or f'"{newest}", is not whole' not in output:
        return "the job was not refused the broken snapshot before its launch"
    os.rename(newest, place.root + "/broken")
    return run()[0] != 0 and "open fails once the broken snapshot has been moved away"


main(scenario)
