"""A guest's snapshot makes no progress if its gateway is cut off, though the job serves on and the
guest reaches every rank.

With --control the guest first gets a key, which makes it move.
"""

# Needs: root.

from cut_gateway import strand_a_guest
from lab import CONTROL, run

SECONDS = 25


def scenario(lab):
    guest, _ = strand_a_guest(lab)
    if CONTROL:
        guest("get", "key")
    saved = guest(f"store.snapshot(path).wait({SECONDS})", path=lab.root + "/saved")
    return saved != 1 and f"within {SECONDS} s, a snapshot of one key gave {saved}"


if __name__ == "__main__":
    run(scenario)
