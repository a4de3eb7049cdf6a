"""The copy of a state that `async_save` makes before it returns.

PyTorch's default stager drops a conjugate's sign and refuses a ShardedTensor. That of its file
writer copies neither scalar DTensors nor buffers, and makes plain tuples of named ones.
"""

from __future__ import annotations

from typing import Any

from torch.distributed._shard.sharded_tensor import ShardedTensor
from torch.distributed.checkpoint._state_dict_stager import StateDictStager
from torch.distributed.checkpoint.staging import BlockingAsyncStager


class _Copier(StateDictStager):
    def _offload_tensor(self, tensor: Any, *args: Any, **kwargs: Any) -> Any:
        if isinstance(tensor, ShardedTensor):
            return BlockingAsyncStager().stage({"it": tensor})["it"]
        if tensor.is_conj() or tensor.is_neg():
            return tensor.detach().resolve_conj().resolve_neg().cpu()
        return super()._offload_tensor(tensor, *args, **kwargs)


class Staging(BlockingAsyncStager):
    def stage(self, state_dict: Any) -> Any:
        copier = _Copier()
        try:
            return copier.stage(state_dict)
        finally:
            copier.close()
