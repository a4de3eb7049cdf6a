"""`async_save` of a ShardedTensor, as in FSDP's sharded state, raises with Holdfast's writer. It works with
PyTorch's own writer, and with `dcp.save`.

Promise: H1, and docs/pytorch.md, whose limits do not name this.

Cause: that of `async_save_drops_sign_of_conjugated_tensor`. `_Writer` is no `AsyncStager`, so PyTorch 2.13
stages by `DefaultStager`, which cannot copy a ShardedTensor.

The control uses PyTorch's own writer.
"""

# Needs: torch.

from job import Job
from trainers import fault_of

CODE = """
from torch.distributed._shard.sharded_tensor import Shard, ShardMetadata, init_from_local_shards
saved = holdfast.torch.Checkpoints(store, "run")
saved.resume()
own = Shard(torch.ones(2), ShardMetadata([2 * rank], [2], f"rank:{rank}/cpu"))
state = {"w": init_from_local_shards([own], 2 * size)}
writer = dcp.FileSystemWriter(os.environ["FILES"]) if CONTROL else saved.writer(1)
try:
    dcp.async_save(state, storage_writer=writer).result()
except RuntimeError as error:
    print("FAULT:", str(error)[:30], "...", str(error)[-34:])
"""


def scenario(job):
    job.ranks(3)
    return fault_of(job, 2, CODE, FILES=job.root + "/files")


Job.play(scenario)
