"""Checkpoints. A handle refers to its store, as the other handles do."""

from __future__ import annotations

from functools import partial
from typing import Any

from . import _native
from .arrays import Array, dense, described, read_array, whole_number


class Checkpoints:
    """The saved steps of one model, from `store.checkpoints`. Keep it while the model runs."""

    def __init__(self, store: object, saved: _native.Checkpoints) -> None:
        self._store = store
        self._saved = saved

    def resume(self, life: int) -> int | None:
        """Joins a life of the model, ends all earlier ones, and gives the step to go on from.

        All processes of one start give the same number, and get the same step. Each later start in
        the job gives a higher one. Raises Conflict if that life is over.
        """
        return self._saved.resume(whole_number(life, "life"))

    def put(self, step: int, part: int, array: Array) -> None:
        """Saves one part. Raises Conflict if the model was restarted without this process."""
        kept = dense(array)
        self._saved.put(whole_number(step, "step"), whole_number(part, "part"), described(kept))

    def latest(self) -> int | None:
        """The highest step that has all its parts, all from one run of the model."""
        return self._saved.latest()

    def get(
        self,
        step: int,
        part: int,
        index: object = None,
        *,
        dtype: Any = None,
        out: Array | None = None,
    ) -> Array | None:
        """Like `store.get_array`. None unless the step is whole and still kept."""
        read = partial(self._saved.get, whole_number(step, "step"), whole_number(part, "part"))
        return read_array(read, index, dtype, out)
