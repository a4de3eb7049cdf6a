"""The exceptions that Holdfast raises."""


class Error(Exception):
    """The base of them all. Raised itself when the system refuses a file, a port or memory."""


class Conflict(Error):
    """The version did not match, and nothing changed."""

    version: int = 0
    """The key's current version, or 0 if it is absent."""


class Unavailable(Error):
    """No safe answer came in time. A write did not happen and never will."""


class Lost(Unavailable):
    """Every copy of the key is gone, so repeating the call will not help."""


class Unknown(Error):
    """A write may have happened. `store.settle(error.ticket)` finds out."""

    ticket: int = 0


class Full(Error):
    """The memory budget is used up, and nothing changed."""


class InvalidArgument(Error, ValueError, TypeError):
    """An argument or a setting is wrong. The message names the cause and the limit."""


class Closed(Error):
    """The store has closed, or belongs to the parent of this forked process."""


class TaskFailed(Error):
    """A ledger has set a task aside, as its owners crashed. `ledger.failed()` lists such tasks."""


class Retired(Error):
    """The ledger is retired, so its tasks and results are erased."""


class Trimmed(Error):
    """The record has been erased from the front of its log. `log.first()` is where it begins."""


class Timeout(Error, TimeoutError):
    """`close`, or waiting for a task, outlasted its timeout."""
