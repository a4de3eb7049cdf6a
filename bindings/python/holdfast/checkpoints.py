"""Checkpoints. A handle refers to its store, as the other handles do."""

from __future__ import annotations

import os
from collections.abc import Mapping
from functools import partial
from typing import Any

from . import _native
from .arrays import (
    Array,
    Description,
    Slices,
    array_at,
    dense,
    described,
    is_bool,
    read_array,
    whole_number,
)
from .errors import InvalidArgument
from .exiting import reporting_background_puts
from .paths import Path, encoded

TYPE_OF_BYTES = "V1[bytes]"
# A smaller field is copied out of its part, so that keeping it does not keep all of the part.
LEAST_SHARED_BYTES = 1 << 20
HIGHEST_STEP = 2**63 - 1


class Checkpoints:
    """The saved steps of one model, from `store.checkpoints`. Keep it while the model runs.

    Each form of resume joins a life of the model, ends all earlier ones, and gives the step to go
    on from, or None. With `at_most` it first discards all steps above that one, for good. In
    `resume_all` and `resume_mpi` the lowest `at_most` counts; elsewhere all give the same.
    """

    def __init__(self, store: object, saved: _native.Checkpoints) -> None:
        self._store = store
        self._saved = saved

    def resume_alone(self, *, at_most: int | None = None) -> int | None:
        """Resumes as the only writer."""
        return self._saved.resume_alone(_limit(at_most))

    def resume_all(self, timeout: float | None = None, *, at_most: int | None = None) -> int | None:
        """Resumes with every rank that is up and has not closed, and waits for them."""
        return self._saved.resume_all(timeout, _limit(at_most))

    def ranks(self) -> list[int]:
        """The ranks that met in `resume_all`. All of them get the same list."""
        return self._saved.ranks()

    def resume_member(self, *, at_most: int | None = None) -> int | None:
        """Resumes with the other processes of this start of a member, under `holdfast launch`."""
        return self._saved.resume_member(_limit(at_most))

    def resume_mpi(self, comm: Any, *, at_most: int | None = None) -> int | None:
        """Resumes with the processes of a communicator of mpi4py. Collective."""
        if not hasattr(comm, "Allgather"):
            raise InvalidArgument(f"comm is {comm!r}; give a communicator of mpi4py")
        return self._saved.resume_group(
            comm.Get_rank(), comm.Get_size(), comm.Allgather, _limit(at_most)
        )

    def resume(self, life: int, *, at_most: int | None = None) -> int | None:
        """Resumes in a life that a launcher of your own has numbered.

        All processes of one start give the same number, and get the same step. Each later start in
        the job gives a higher one. Raises Conflict if that life is over.
        """
        return self._saved.resume(whole_number(life, "life"), _limit(at_most))

    def put(self, step: int, part: int, array: Array) -> None:
        """Saves one part. Raises Conflict if the model was restarted without this process."""
        kept = dense(array)
        with reporting_background_puts():
            self._saved.put(*_place(step, part), described(kept))

    def put_fields(self, step: int, part: int, fields: Mapping[str, Any]) -> None:
        """Saves named arrays, numbers and bytes as one part. A pathlib.Path stands for its file."""
        with reporting_background_puts():
            self._saved.put_fields(*_place(step, part), _packed(fields))

    def put_file(self, step: int, part: int, path: Path) -> None:
        """Saves a file as one part, with a field named "file"."""
        with reporting_background_puts():
            self._saved.put_file(*_place(step, part), encoded(path))

    def start_put(self, step: int, part: int, array: Array) -> None:
        """Copies the array, and puts it in the background.

        A failure is raised by `wait`, or else by the next put, or else by the store's close.
        """
        kept = dense(array)
        with reporting_background_puts():
            self._saved.start_put(*_place(step, part), described(kept))

    def start_put_fields(self, step: int, part: int, fields: Mapping[str, Any]) -> None:
        """Like `start_put`, for what `put_fields` takes."""
        with reporting_background_puts():
            self._saved.start_put_fields(*_place(step, part), _packed(fields))

    def wait(self, timeout: float | None = None) -> None:
        """Waits until the background puts have stored their parts. After Timeout they go on."""
        with reporting_background_puts():
            self._saved.wait(timeout)

    def parts_of(self, step: int) -> int | None:
        """How many parts a whole step has. Ask before reading one that has another number."""
        return self._saved.parts_of(whole_number(step, "step"))

    def version_of(self, step: int, part: int) -> int | None:
        """Differs for each save of a step that has fields. None unless it is whole and kept."""
        listed = self._saved.field_names(*_place(step, part))
        return None if listed is None else listed.version

    def latest(self) -> int | None:
        """The highest step that has all its parts, all from one run of the model."""
        return self._saved.latest()

    def steps(self) -> list[int]:
        """All steps that are whole and still kept, in rising order."""
        return self._saved.steps()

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
        read = partial(self._saved.get, *_place(step, part))
        return read_array(read, index, dtype, out)

    def get_field(
        self,
        step: int,
        part: int,
        name: str,
        index: object = None,
        *,
        dtype: Any = None,
        out: Array | None = None,
    ) -> Array | bytes | None:
        """Like `get`, for one field. Bytes and files come as bytes."""
        types = []

        def read(slices: Slices, into: Description) -> tuple[Description, object] | None:
            found = self._saved.get_field(*_place(step, part), _field_name(name), slices, into)
            types.append(found and found[0][1])
            return found

        array: Any = read_array(read, index, dtype, out)
        return array.tobytes() if types == [TYPE_OF_BYTES] else array

    def get_fields(self, step: int, part: int) -> dict[str, Any] | None:
        """All fields of a part, from one save. None unless the step is whole and still kept."""
        fields = _native.Fields()
        if not self._saved.get_fields(*_place(step, part), fields):
            return None
        return {name: _unpacked(fields, name) for name in _names_in(fields.names().value)}

    def field_names(self, step: int, part: int) -> list[str] | None:
        """In the order in which they were given. None unless the step is whole and still kept."""
        listed = self._saved.field_names(*_place(step, part))
        return None if listed is None else _names_in(listed.value)

    def get_file(self, step: int, part: int, path: Path, name: str = "file") -> bool:
        """Replaces a file with a field, all at once. False unless the step is whole and kept."""
        return self._saved.get_file(*_place(step, part), encoded(path), _field_name(name))


def _limit(at_most: int | None) -> int:
    # As step 0, the False of `is_bad and step` would discard every step.
    if is_bool(at_most):
        raise InvalidArgument(f"at_most is {at_most!r}; give a step, or None to discard nothing")
    return HIGHEST_STEP if at_most is None else whole_number(at_most, "at_most")


def _place(step: int, part: int) -> tuple[int, int]:
    return whole_number(step, "step"), whole_number(part, "part")


def _field_name(name: str) -> bytes:
    if not isinstance(name, str):
        raise InvalidArgument(f"a field's name is {name!r}; give a str")
    return name.encode(errors="surrogateescape")


def _names_in(listing: bytes) -> list[str]:
    return listing.decode(errors="surrogateescape").split("\0")[:-1]


def _unpacked(fields: _native.Fields, name: str) -> Any:
    description = fields.view(_field_name(name))
    array = array_at(description, fields)
    if description[1] == TYPE_OF_BYTES:
        return array.tobytes()
    return array if array.nbytes >= LEAST_SHARED_BYTES and array.flags.aligned else array.copy("K")


def _packed(fields: Mapping[str, Any]) -> _native.Fields:
    if not isinstance(fields, Mapping):
        raise InvalidArgument(f"the fields are a {type(fields).__name__}; give a dict of them")
    packed = _native.Fields()
    for name, value in fields.items():
        if isinstance(value, (bytes, bytearray)):
            packed.add_bytes(_field_name(name), bytes(value))
        elif isinstance(value, os.PathLike):
            packed.add_file(_field_name(name), encoded(value))
        else:
            try:
                kept = dense(value)
                description = described(kept)
            except InvalidArgument as error:
                raise InvalidArgument(f"the field {name!r} is refused: {error}") from None
            packed.add(_field_name(name), description)
    return packed
