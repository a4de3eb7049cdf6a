"""PyTorch jobs: distributed checkpoints, and torchrun with its rendezvous in the store.

python -m holdfast.torch --rdzv-backend holdfast [TORCHRUN_OPTION...] SCRIPT
"""

from torch.distributed.elastic.rendezvous import rendezvous_handler_registry

from .torch_checkpoints import Checkpoints
from .torch_rendezvous import NAME, create_handler

__all__ = ["Checkpoints"]

rendezvous_handler_registry.register(NAME, create_handler)

if __name__ == "__main__":
    from torch.distributed.run import main

    main()
