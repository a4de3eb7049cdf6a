# A signal that `faulthandler` handled killed Python ranks in the close at exit

Rank: 1. Status: fixed. Tests: `cases.processes.faulthandler_signal_kills_closing_ranks`.

**Found** by a model testing the clients: one SIGUSR1 killed 7 of 8 ranks, and the keys with them. A handler that a later `atexit` function set did the same.

**Cause.** The fix of [bug 130](130-python-exit-drops-handlers.md) saw only the handlers that `signal` knew of when Holdfast's exit function ran.

**Fix.** It now runs when Python drops the arguments of all exit functions, which is after the last of them and before signals are reset. It also takes signals
from `faulthandler`, which would otherwise restore their default.

**Test.** The case sends a signal of each kind, and fails before the fix. The order of events was checked on Python 3.9, 3.11 and 3.14.
