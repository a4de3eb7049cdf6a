"""On a network with many broken links, each try of a start names another, so that the start is slow to fail."""

# Needs: root.
# The rule: the start fails once a second round fails between the same ranks. Here each node
# reaches only rank 0's, and all find that out at once. Only a fixed order, which begins with rank
# 1, makes the rounds agree. In the control, ranks 1 and 2 alone are kept from each other.

from job import run
from machines import Machines
from place import CONTROL

SIZE = 12


def scenario(job):
    machines = Machines(job)
    for rank in range(SIZE):
        machines.add(f"n{rank}")
    for rank in range(1, 3 if CONTROL else SIZE):
        machines.switch.ip(f"link set vn{rank} type bridge_slave isolated on")
    ranks = [machines.spawn(rank, SIZE, f"n{rank}", timeout=150) for rank in range(SIZE)]
    answer = ranks[0].answer(180)
    assert "no network connects all ranks" in answer, answer
    return "when rank 1 called" not in answer and answer


run(scenario)
