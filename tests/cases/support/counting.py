"""A rank for `launch`, which counts to its argument in the store, and prints each step once that is acknowledged."""

import os
import sys
import time

import holdfast

store = holdfast.open()
rank = os.environ["HOLDFAST_RANK"]
found = int(store.get(f"count/{rank}") or 0)
print(f"rank {rank} starts after {found} on {os.uname().nodename}", flush=True)
for step in range(found + 1, int(sys.argv[1]) + 1):
    store.put(f"count/{rank}", b"%d" % step)
    print(f"rank {rank} has put {step}.", flush=True)
    time.sleep(0.5)
store.close()
