"""On a slow link, a put that another rank of the node repeats never goes on from its pieces.

It is the same for guests that come to different gateways. In the control one rank makes all tries.
"""

# Needs: root.
# Expected to fail: bug 2601.

from lab import CONTROL, run

TRIES = 4
PUT = "store.put('key', __import__('random').Random(1).randbytes(24 << 20))"


def scenario(lab):
    ranks = lab.launch(8, TRIES, wired=True)
    lab.shape(0, 80)
    ends = [ranks[0 if CONTROL else n](PUT) for n in range(TRIES)]
    print(ends)
    return set(ends) <= {"Unknown", "Unavailable"} and f"{TRIES} puts of the same bytes failed"


if __name__ == "__main__":
    run(scenario)
