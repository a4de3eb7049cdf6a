"""A key/value store that lives in a parallel job and outlives its failing nodes.

with holdfast.open() as store:
    store.put(f"member/{store.rank}", block)
"""

try:
    from ._native import Item, Loaded
except ModuleNotFoundError as missing:
    raise ImportError(
        "this holdfast was built for another Python; run that one, or build it again with "
        "-DPython3_EXECUTABLE or with this one's pip"
    ) from missing
from ._native import version as __version__
from .arrays import Stat
from .calls import Call
from .ensemble import Checkpoints, Claim, Ledger
from .errors import (
    Closed,
    Conflict,
    Error,
    Full,
    InvalidArgument,
    Lost,
    Retired,
    TaskFailed,
    Timeout,
    Trimmed,
    Unavailable,
    Unknown,
)
from .handles import Queue, Scan, Task
from .log import Log, Records
from .opening import attach, open, open_snapshot
from .store import Store

__all__ = [
    "Call",
    "Checkpoints",
    "Claim",
    "Closed",
    "Conflict",
    "Error",
    "Full",
    "InvalidArgument",
    "Item",
    "Ledger",
    "Loaded",
    "Log",
    "Lost",
    "Queue",
    "Records",
    "Retired",
    "Scan",
    "Stat",
    "Store",
    "Task",
    "TaskFailed",
    "Timeout",
    "Trimmed",
    "Unavailable",
    "Unknown",
    "__version__",
    "attach",
    "open",
    "open_snapshot",
]
