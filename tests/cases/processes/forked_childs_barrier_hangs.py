"""A forked child's `barrier` hangs, where it should end CLOSED, if another thread was in a ledger.

Promise: holdfast.h (calls in a child made by fork() end with HOLDFAST_CLOSED).

With --control the child calls `get`. Needs g++.
"""

from forking import play
from place import CONTROL

CALL = 'store.get("key")' if CONTROL else 'store.barrier("step")'
play(
    'if (auto ledger = store.ledger("tasks", 100)) (void)ledger->progress()',
    f"_exit({CALL}.status() != holdfast::Status::kClosed)",
)
