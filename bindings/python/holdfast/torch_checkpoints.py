"""A writer and a reader for torch.distributed.checkpoint.

A step is one of Holdfast's own checkpoints. Each trainer saves its shards as fields of one part.
The last part is PyTorch's metadata, which comes last, so no step is whole before PyTorch says so.
"""

from __future__ import annotations

import dataclasses
import io
import pickle
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

import torch
import torch.distributed as dist
from torch.distributed.checkpoint import StorageReader, StorageWriter
from torch.distributed.checkpoint.planner import LoadItemType, WriteItemType
from torch.distributed.checkpoint.storage import WriteResult

from . import checkpoints
from .calls import Key
from .errors import Conflict, InvalidArgument
from .store import Store
from .tensors import is_in_plain_memory

METADATA = "torch.metadata"
READS_AT_ONCE = 8
T = TypeVar("T")


class Checkpoints:
    """The saved steps of one training job. Every process of `group` makes one, and resumes it.

    The group is the default one, or this process alone if there is none. With keep=0 the steps are
    only read, and nobody resumes.
    """

    def __init__(self, store: Store, name: Key, *, keep: int = 2, group: Any = None) -> None:
        self._trainers = _Trainers(group)
        self._saved = store.checkpoints(name, parts=self._trainers.size + 1, keep=keep)
        self._unfinished: set[int] = set()  # Steps. Only PyTorch's coordinator knows them.

    def resume(self, *, at_most: int | None = None) -> int | None:
        """Ends all earlier starts, and gives the step to go on from, or None. Collective."""
        step = self._saved.resume_mpi(self._trainers, at_most=at_most)
        self._unfinished.clear()
        return step

    def steps(self) -> list[int]:
        """All steps that are whole and still kept, in rising order."""
        return self._saved.steps()

    def writer(self, step: int) -> StorageWriter:
        """The `storage_writer` for `save` or `async_save`."""
        return _Writer(self._saved, step, self._trainers, self._unfinished)

    def reader(self, step: int) -> StorageReader:
        """The `storage_reader` for `load`. Any number of processes may load a step."""
        return _Reader(self._saved, step)


class _Trainers:
    """A process group, with the three calls of a communicator that a resume needs."""

    def __init__(self, group: Any) -> None:
        self._group = group
        self.rank: int = dist.get_rank(group) if dist.is_initialized() else 0
        self.size: int = dist.get_world_size(group) if dist.is_initialized() else 1
        if self.rank < 0:
            raise InvalidArgument("this process is not in the group")

    def Get_rank(self) -> int:
        return self.rank

    def Get_size(self) -> int:
        return self.size

    def Allgather(self, mine: memoryview, everyones: memoryview) -> None:
        pieces = [bytes(mine)] * self.size
        if self.size > 1:
            dist.all_gather_object(pieces, bytes(mine), self._group)
        everyones[:] = b"".join(pieces)


class _Place(NamedTuple):
    """Stored in the metadata as a plain tuple, so that it names no class of ours."""

    part: int
    field: str


class _Save(NamedTuple):
    step: int
    parts: int
    version: int


class _OfOneStep:
    def __init__(self, saved: checkpoints.Checkpoints, step: int) -> None:
        self._saved = saved
        self._step = step

    def reset(self, checkpoint_id: object = None) -> None:
        if checkpoint_id is not None:
            raise InvalidArgument("the step names the checkpoint, so give no checkpoint_id")

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: object) -> bool:
        return False


class _Writer(_OfOneStep, StorageWriter):
    def __init__(
        self, saved: checkpoints.Checkpoints, step: int, trainers: _Trainers, unfinished: set[int]
    ) -> None:
        super().__init__(saved, step)
        self._trainers = trainers
        self._unfinished = unfinished

    def set_up_storage_writer(self, is_coordinator: bool, *args: Any, **kwargs: Any) -> None:
        if not kwargs.get("use_collectives", True):
            raise InvalidArgument("a step is saved by all trainers together; use collectives")
        if self._step in self._unfinished:  # Some of its parts may be stored, or on their way.
            raise InvalidArgument(
                f"an earlier save of step {self._step} has failed, or still runs; "
                "go on to the next step, or resume"
            )

    def prepare_local_plan(self, plan: Any) -> Any:
        return dataclasses.replace(plan, storage_data=self._step)

    def prepare_global_plan(self, plans: list[Any]) -> list[Any]:
        if len(plans) != self._trainers.size:
            raise InvalidArgument(
                f"{len(plans)} processes save, but these checkpoints are of {self._trainers.size}; "
                "make them after init_process_group, and give both the same group"
            )
        # By `finish` the parts are stored, and would block later saves of those steps.
        self._check_steps(plan.storage_data for plan in plans if plan.storage_data is not None)
        self._unfinished.add(self._step)
        return plans

    def write_data(self, plan: Any, planner: Any) -> Any:
        fields, results = {}, []
        for number, item in enumerate(plan.items):
            data = planner.resolve_data(item)
            is_bytes = item.type == WriteItemType.BYTE_IO
            place = _Place(self._trainers.rank, str(number))
            fields[place.field] = data = data.getvalue() if is_bytes else data
            size = len(data) if is_bytes else data.numel() * data.element_size()
            results.append(WriteResult(item.index, size, tuple(place)))
        # Of what several trainers hold only one saves a copy, so a trainer may have nothing.
        self._saved.put_fields(self._step, self._trainers.rank, fields or {"nothing": b""})
        return _finished((self._step, results))

    def finish(self, metadata: Any, results: list[Any]) -> None:
        self._check_steps(step for step, _ in results)  # A cached plan does not tell its step.
        metadata.storage_data = {one.index: one.storage_data for _, each in results for one in each}
        self._saved.put_fields(self._step, self._trainers.size, {METADATA: pickle.dumps(metadata)})
        self._unfinished.discard(self._step)

    def _check_steps(self, steps: Iterable[int]) -> None:
        if any(step != self._step for step in steps):
            raise InvalidArgument("the processes are saving different steps; give all the same")


class _Reader(_OfOneStep, StorageReader):
    """Each read is of the step's latest save, so a load checks that there was only one."""

    def __init__(self, saved: checkpoints.Checkpoints, step: int) -> None:
        super().__init__(saved, step)
        # PyTorch would hide the cause of an error in read_metadata.
        self._save = self._latest_save()
        self._pickled: Any = self._kept(saved.get_field(step, self._save.parts - 1, METADATA))

    def read_metadata(self, *args: Any, **kwargs: Any) -> Any:
        return pickle.loads(self._pickled)

    def set_up_storage_reader(self, metadata: Any, *args: Any, **kwargs: Any) -> None:
        self._metadata = metadata

    def prepare_local_plan(self, plan: Any) -> Any:
        return dataclasses.replace(plan, storage_data=self._save)

    def prepare_global_plan(self, plans: list[Any]) -> list[Any]:
        if any(plan.storage_data != self._save for plan in plans):
            raise Conflict("the processes are loading different steps, or different saves of one")
        return plans

    def read_data(self, plan: Any, planner: Any) -> Any:
        try:
            self._load(sorted(plan.items, key=lambda item: self._place_of(item).part), planner)
        finally:  # Another save may also have other shapes, and so cause an error.
            if self._latest_save() != self._save:
                raise Conflict(f"step {self._step} was saved again meanwhile; use a new reader")
        return _finished(None)

    def _load(self, items: list[Any], planner: Any) -> None:
        tensors = [item for item in items if item.type != LoadItemType.BYTE_IO]
        with ThreadPoolExecutor(READS_AT_ONCE) as pool:
            # A planner may make each target on demand, so only a few are held at a time.
            for start in range(0, len(tensors), READS_AT_ONCE):
                some = tensors[start : start + READS_AT_ONCE]
                targets = [planner.resolve_tensor(item).detach() for item in some]
                for item, target, read in zip(some, targets, pool.map(self._read, some, targets)):
                    planner.commit_tensor(item, target if read is target else target.copy_(read))
        for item in items:
            if item.type == LoadItemType.BYTE_IO:
                value = self._kept(self._saved.get_field(self._step, *self._place_of(item)))
                planner.load_bytes(item, io.BytesIO(value))

    def _read(self, item: Any, target: Any) -> Any:
        dtype = self._metadata.state_dict_metadata[item.storage_index.fqn].properties.dtype
        index = tuple(slice(at, at + n) for at, n in zip(item.storage_offsets, item.lengths))
        out = target if target.dtype == dtype and is_in_plain_memory(target) else None
        place = self._place_of(item)
        return self._kept(self._saved.get_field(self._step, *place, index, dtype=dtype, out=out))

    def _place_of(self, item: Any) -> _Place:
        return _Place(*self._metadata.storage_data[item.storage_index])

    def _latest_save(self) -> _Save:
        parts = self._kept(self._saved.parts_of(self._step))
        return _Save(self._step, parts, self._kept(self._saved.version_of(self._step, parts - 1)))

    def _kept(self, found: T | None) -> T:
        if found is None:
            raise InvalidArgument(f"step {self._step} is not whole, or is no longer kept")
        return found


def _finished(result: object) -> Any:
    future: Any = torch.futures.Future()
    future.set_result(result)
    return future
