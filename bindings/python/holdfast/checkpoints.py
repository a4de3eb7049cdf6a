"""Checkpoints. A handle refers to its store, as the other handles do."""

from __future__ import annotations

from functools import partial
from typing import Any

from . import _native
from .arrays import Array, dense, described, read_array, whole_number
from .errors import InvalidArgument


class Checkpoints:
    """The saved steps of one model, from `store.checkpoints`. Keep it while the model runs.

    Each form of resume joins a life of the model, ends all earlier ones, and gives the step to go
    on from, or None.
    """

    def __init__(self, store: object, saved: _native.Checkpoints) -> None:
        self._store = store
        self._saved = saved

    def resume_alone(self) -> int | None:
        """Resumes as the only writer."""
        return self._saved.resume_alone()

    def resume_all(self, timeout: float | None = None) -> int | None:
        """Resumes with every rank that is up and has not closed, and waits for them."""
        return self._saved.resume_all(timeout)

    def ranks(self) -> list[int]:
        """The ranks that met in `resume_all`. All of them get the same list."""
        return self._saved.ranks()

    def resume_member(self) -> int | None:
        """Resumes with the other processes of this start of a member, under `holdfast launch`."""
        return self._saved.resume_member()

    def resume_mpi(self, comm: Any) -> int | None:
        """Resumes with the processes of a communicator of mpi4py. Collective."""
        if not hasattr(comm, "Allgather"):
            raise InvalidArgument(f"comm is {comm!r}; give a communicator of mpi4py")
        return self._saved.resume_group(comm.Get_rank(), comm.Get_size(), comm.Allgather)

    def resume(self, life: int) -> int | None:
        """Resumes in a life that a launcher of your own has numbered.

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
