"""A key/value store that lives in a parallel job and outlives its failing nodes.

with holdfast.open() as store:
    store.put(f"member/{store.rank}", block)

Values. `put` stores any buffer in C order, without its shape or type, so a Fortran program's
u(64, 32) is (32, 64) here. Pointers and masked elements are refused. A view of some fields stores
zeros for the others. `item.value` is bytes, copied on first use; `item.view` is a memoryview that
copies nothing. `store[key]` also gives all of an array of up to 64 MiB. `put_array` and checkpoints
refuse a list if making an array of it would change an element.

Batches. A list, tuple or dict of calls is converted for at most 0.3 s. The rest end Unavailable,
unless one is a settle or the store has `retry_for`.

Waiting. Calls release the GIL, and Ctrl-C ends every wait. A timeout of None never ends. Signal
handlers run while a call waits, and may make calls. An ensemble call may put them off for 2 s, and
their calls on its handle may then end Unavailable.

Exiting. The end of a `with` block or of the program closes the store; if that fails at exit, the
process exits with 1. After an exception or an error exit, the rank calls `leave_after_error`
instead. But any `sys.exit` counts as closing in a rank whose multiprocessing children are ranks
too. While it closes at exit, a rank ignores the signals that the program had handlers for. A guest
also closes once nothing refers to it or its handles.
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
from .members import Member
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
    "Member",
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
