"""A job of two nodes loses its council with its batch node, and is not sealed or not saved.

The control has three nodes, and keeps its council.
"""

# Needs: slurm.

from sealed_save import set_down_under
from slurm import CONTROL

RANK = """
with holdfast.open(retry_for=30) as store:
    start(store)
    while True: count(store), time.sleep(0.001)
"""
nodes = 3 if CONTROL else 2
set_down_under(RANK, nodes, nodes=nodes)
