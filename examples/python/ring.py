"""Each rank publishes a block, and reads that of the next rank."""

from array import array

import holdfast

with holdfast.open() as store:
    store.put(f"block/{store.rank}", array("d", [store.rank] * 1000))

    next_rank = (store.rank + 1) % store.size
    item = store.wait(f"block/{next_rank}", timeout=60)
    if item is None:
        raise SystemExit(f"rank {next_rank} published nothing")
    print(f"rank {store.rank} read {len(item.value)} bytes from rank {next_rank}")
