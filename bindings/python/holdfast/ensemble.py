"""The task ledger. It refers to its store, as the other handles do."""

from __future__ import annotations

from collections.abc import Iterable, Iterator

from . import _native
from .arrays import whole_number
from .calls import Buffer
from .checkpoints import Checkpoints as Checkpoints
from .errors import InvalidArgument, Lost
from .log import NO_END, Records


class Claim:
    """A task that this process has claimed."""

    index: int

    def __init__(self, store: object, ledger: _native.Ledger, claim: _native.Claim) -> None:
        self._store = store
        self._ledger = ledger
        self._claim = claim
        self.index = claim.index
        self._untold: list[bool] = []

    @property
    def payload(self) -> bytes:
        """What the task was added with. Empty for those with which the ledger began."""
        item = self._ledger.payload(self.index)
        if item is None:
            raise Lost(f"task {self.index} is missing from its ledger")
        return item.value

    def renew(self) -> bool:
        """Begins the lease afresh. False if the task has been taken over or finished."""
        return self._ledger.renew(self._claim)

    def finish(self, result: Buffer = b"", more: Iterable[Buffer] = ()) -> bool:
        """True for exactly one claim of each task: the first to get here.

        That one also adds a task for each payload in `more`, in the same step.
        """
        if isinstance(more, (str, bytes, bytearray, memoryview)):
            raise InvalidArgument("`more` is a list of payloads; for one task, give [payload]")
        # An iterator would be empty when the call is repeated.
        if isinstance(more, Iterator):
            raise InvalidArgument(
                "`more` must be a list, as a finish that fails is to be repeated with it"
            )
        # Python runs signal handlers as a native call returns, and one may raise.
        won, self._untold = self._untold, []
        try:
            if not won:
                self._ledger.finish(self._claim, result, more, won)
        except BaseException:
            self._untold += won
            raise
        return won != []

    def __repr__(self) -> str:
        return f"<holdfast.Claim of task {self.index}>"


class Ledger:
    """From `store.ledger` or `growing_ledger`. Iterating claims tasks until all are finished.

    If any task has failed, the loop raises TaskFailed in place of ending.
    """

    def __init__(self, store: object, ledger: _native.Ledger) -> None:
        self._store = store
        self._ledger = ledger

    def __iter__(self) -> Ledger:
        return self

    def __next__(self) -> Claim:
        # Python runs signal handlers as a call returns, and one may raise.
        won: list[_native.Claim] = []
        try:
            self._ledger.claim(won)
            if won:
                return Claim(self._store, self._ledger, won[0])
        except BaseException:
            if won:
                self._ledger.give_back(won[0])
            raise
        raise StopIteration

    def add(self, payload: Buffer) -> int:
        """Adds a task, and gives its index. A repeat after an error adds it only once."""
        given: list[int] = []
        try:
            self._ledger.add(payload, given)
            return given[0]
        except BaseException:
            if given:
                self._ledger.give_back_added(payload, given[0])
            raise

    def seal(self) -> None:
        """No `add` is to come, so loops may end. A finish can still add tasks."""
        self._ledger.seal()

    def payload(self, index: int) -> bytes | None:
        """What the task was added with. None if there is no such task."""
        item = self._ledger.payload(whole_number(index, "index"))
        return None if item is None else item.value

    def result(self, index: int) -> bytes | None:
        """What the task was finished with. None until then. Raises TaskFailed or Retired."""
        item = self._ledger.result(whole_number(index, "index"))
        return None if item is None else item.value

    def results(self, start: int = 0, stop: int | None = None) -> Records:
        """(index, result) for each finished task from `start` to `stop`, read many at a time."""
        end = NO_END if stop is None else whole_number(stop, "stop")
        return Records(self._store, lambda first: self._ledger.results(first, end), start)

    def progress(self) -> int:
        """How many tasks are finished."""
        return self._ledger.progress()

    def failed(self) -> list[int]:
        """The tasks that were set aside because their owners crashed."""
        return self._ledger.failed()

    def retry_failed(self) -> int:
        """Lets the failed tasks be claimed again, and gives their number."""
        return self._ledger.retry_failed()

    def retire(self) -> None:
        """Erases the tasks and their results. None is ever claimed or finished again."""
        self._ledger.retire()
