"""An operator's tool reports success while blocks are out of reach or lost, and every range serves.

Promise: the exit codes of docs/command.md.
Control: the values are too small to be coded, and `status` and `top` find nothing unusable.
"""

from lab import CONTROL, run
from lost_blocks import KEEPERS, RECOVER, until_coded
from place import Place, until

REPORTS = [["status"], ["status", "--prometheus"], ["status", "--nodes"], ["top", "--once"]]


def scenario(job):
    faults = []

    def expect(succeeds, *command):
        code, said = Place.tool(job, *command)
        if (code == 0) != succeeds:
            faults.append(f"`{' '.join(command)}` exits with {code}: {said[:200]}")

    def expect_reports(succeed):
        for report in REPORTS:
            expect(succeed, *report, "--interval", "0.1")

    def has_only_blocks(state):
        status = job.status()
        serves = status["ranks"]["down"] == len(KEEPERS) and status["ranges"]["unavailable"] == 0
        return serves and (CONTROL or status["blocks"][state] == 8)

    ranks = job.launch(16)
    for n in range(8):
        assert isinstance(ranks[0]("put", f"block/{n}", b"b" * (100 if CONTROL else 300_001)), int)
    until_coded(job, 0 if CONTROL else 8)
    for rank in KEEPERS:
        ranks[rank].pause()
    until(lambda: has_only_blocks("unavailable"), "the ranges to serve")
    expect_reports(CONTROL)
    expect(CONTROL, "recover", "--reset-lost", "--accept-old-values")

    for rank in KEEPERS:
        ranks[rank].kill()
    until(lambda: has_only_blocks("lost"), "the loss")
    expect_reports(CONTROL)
    expect(CONTROL, *RECOVER)
    expect(CONTROL, "get", "block/0")
    expect(CONTROL, "snapshot", f"{job.root}/before")

    expect(True, *RECOVER, "--reset-lost")
    expect_reports(True)
    expect(True, "snapshot", f"{job.root}/after")
    return "; ".join(faults)


if __name__ == "__main__":
    run(scenario)
