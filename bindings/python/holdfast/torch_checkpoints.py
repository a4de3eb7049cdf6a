"""A writer and a reader for torch.distributed.checkpoint.

A step is one of Holdfast's own checkpoints. Each trainer saves its shards as fields of one part.
The last part is PyTorch's metadata, which comes last, so no step is whole before PyTorch says so.
"""

from __future__ import annotations

import dataclasses
import io
import operator
import pickle
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple, Optional, TypeVar

import torch
import torch.distributed as dist
from torch.distributed.checkpoint import StorageReader, StorageWriter
from torch.distributed.checkpoint.metadata import MetadataIndex, TensorStorageMetadata
from torch.distributed.checkpoint.planner import LoadItemType, WriteItemType
from torch.distributed.checkpoint.staging import BlockingAsyncStager

from . import checkpoints
from .arrays import whole_number
from .calls import Key
from .errors import Conflict, InvalidArgument
from .store import Store
from .tensors import tensor_of

METADATA = "torch.metadata"
READS_AT_ONCE = 8
T = TypeVar("T")
Shape = Optional[tuple[int, ...]]  # None for bytes.


class Checkpoints:
    """The saved steps of one training job. Every process of `group` makes one, and resumes it.

    The group is the default one, or this process alone if there is none. With keep=0 the steps are
    only read, and nobody resumes.
    """

    def __init__(self, store: Store, name: Key, *, keep: int = 2, group: Any = None) -> None:
        self._new_life = partial(_Life, store, name, keep, group)
        self._life = self._new_life()

    def resume(self, *, at_most: int | None = None) -> int | None:
        """Ends all earlier starts, and gives the step to go on from, or None. Collective."""
        life = self._new_life()
        step = life.saved.resume_mpi(life.trainers, at_most=at_most)
        self._life = life
        return step

    def steps(self) -> list[int]:
        """All steps that are whole and still kept, in rising order."""
        return self._life.saved.steps()

    def writer(self, step: int) -> StorageWriter:
        """The `storage_writer` for `save` or `async_save`. The next resume ends its save."""
        return _Writer(self._life, step)

    def reader(self, step: int) -> StorageReader:
        """The `storage_reader` for `load`. Any number of processes may load a step."""
        return _Reader(self._life.saved, step)


class _Life:
    """What lasts from one resume to the next. Each has a handle of its own, so that a save which
    still runs cannot go on in a later life."""

    def __init__(self, store: Store, name: Key, keep: int, group: Any) -> None:
        self.trainers = _Trainers(group)
        self.keep = keep
        self.saved = store.checkpoints(name, parts=self.trainers.size + 1, keep=keep)
        # Only PyTorch's coordinator knows these steps.
        self.unfinished: set[int] = set()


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


def _latest_save(saved: checkpoints.Checkpoints, step: int) -> _Save | None:
    parts = saved.parts_of(step)
    version = None if parts is None else saved.version_of(step, parts - 1)
    return None if parts is None or version is None else _Save(step, parts, version)


class _OfOneStep:
    def __init__(self, saved: checkpoints.Checkpoints, step: int) -> None:
        self._saved = saved
        self._step = whole_number(step, "step")  # A tensor would count on.

    def reset(self, checkpoint_id: object = None) -> None:
        if checkpoint_id is not None:
            raise InvalidArgument("the step names the checkpoint, so give no checkpoint_id")

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: object) -> bool:
        return False


class _Shards(Mapping[str, Any]):
    """A trainer's items, by the names of their fields. Each is resolved only when it is about to
    be copied, as a planner may give all of them in one buffer."""

    def __init__(self, items: list[Any], planner: Any) -> None:
        self._items = items
        self._planner = planner
        self.shapes: dict[Any, Shape] = {}  # By PyTorch's index, as they were given.

    def __len__(self) -> int:
        return len(self._items)

    def __iter__(self) -> Iterator[str]:
        return map(str, range(len(self)))

    def __getitem__(self, field: str) -> Any:
        item = self._items[int(field)]
        data = self._planner.resolve_data(item)
        is_bytes = item.type == WriteItemType.BYTE_IO
        self.shapes[item.index] = None if is_bytes else tuple(data.shape)
        return data.getvalue() if is_bytes else data


class _Written(NamedTuple):
    """What a trainer tells the coordinator. Its shapes are in the order of its fields."""

    step: int
    part: int
    shapes: list[tuple[Any, Shape]]


class _Writer(_OfOneStep, StorageWriter, BlockingAsyncStager):
    """It puts nothing into a plan, as PyTorch may cache that for later saves.

    It stages as PyTorch's own writer does. The default stager drops a conjugate's sign.
    """

    def __init__(self, life: _Life, step: int) -> None:
        super().__init__(life.saved, step)
        BlockingAsyncStager.__init__(self)
        self._life = life
        self._trainers = life.trainers

    def set_up_storage_writer(self, is_coordinator: bool, *args: Any, **kwargs: Any) -> None:
        if not kwargs.get("use_collectives", True):
            raise InvalidArgument("a step is saved by all trainers together; use collectives")
        if self._step in self._life.unfinished:  # Some of its parts may be stored, or on their way.
            raise InvalidArgument(
                f"an earlier save of step {self._step} has failed, or still runs; "
                "go on to the next step, or resume"
            )

    def prepare_local_plan(self, plan: Any) -> Any:
        return plan

    def prepare_global_plan(self, plans: list[Any]) -> list[Any]:
        if len(plans) != self._trainers.size:
            raise InvalidArgument(
                f"{len(plans)} processes save, but these checkpoints are of {self._trainers.size}; "
                "make them after init_process_group, and give both the same group"
            )
        self._life.unfinished.add(self._step)
        return plans

    def write_data(self, plan: Any, planner: Any) -> Any:
        shards = _Shards(plan.items, planner)
        # Of what several trainers hold only one saves a copy, so a trainer may have nothing.
        self._saved.put_fields(self._step, self._trainers.rank, shards or {"nothing": b""})
        shapes = [(item.index, shards.shapes[item.index]) for item in plan.items]
        return _finished(_Written(self._step, self._trainers.rank, shapes))

    def finish(self, metadata: Any, results: list[Any]) -> None:
        if any(written.step != self._step for written in results):
            raise InvalidArgument("the processes are saving different steps; give all the same")
        _check_can_be_loaded(metadata, dict(each for one in results for each in one.shapes))
        metadata.storage_data = {
            index: tuple(_Place(written.part, str(field)))
            for written in results
            for field, (index, _) in enumerate(written.shapes)
        }
        earlier = _latest_save(self._saved, self._step)
        self._saved.put_fields(self._step, self._trainers.size, {METADATA: pickle.dumps(metadata)})
        self._check_became_whole(earlier)
        self._life.unfinished.discard(self._step)

    def _check_became_whole(self, earlier: _Save | None) -> None:
        is_new = _latest_save(self._saved, self._step) not in (None, earlier)
        steps = self._saved.steps()
        is_outdated = sum(step > self._step for step in steps) >= self._life.keep
        if not (is_outdated or (is_new and self._step in steps)):
            raise Conflict(
                f"step {self._step} lacks a part, which a reset or a resume has discarded; "
                "go on to the next step, or resume"
            )


def _check_can_be_loaded(metadata: Any, shapes: dict[Any, Shape]) -> None:
    """After a refused plan, PyTorch's cache can leave trainers with plans of other metadata."""
    for name, described in metadata.state_dict_metadata.items():
        if not isinstance(described, TensorStorageMetadata):
            is_saved = shapes.get(MetadataIndex(name), ()) is None
        else:
            is_saved = all(
                _covers(shapes.get(MetadataIndex(name, chunk.offsets)), chunk.sizes)
                for chunk in described.chunks
            )
        if not is_saved:
            raise InvalidArgument(
                f"the planner did not save {name!r} as its metadata describes it, so the step "
                "could not be loaded; if it caches plans, go on with one that does not"
            )


def _covers(shape: Shape, sizes: Sequence[int]) -> bool:
    if 0 in sizes:  # Nobody reads it.
        return True
    return shape is not None and len(shape) == len(sizes) and all(map(operator.ge, shape, sizes))


class _Reader(_OfOneStep, StorageReader):
    """Each read is of the step's latest save, so a load checks that there was only one."""

    def __init__(self, saved: checkpoints.Checkpoints, step: int) -> None:
        super().__init__(saved, step)
        # PyTorch would hide the cause of an error in read_metadata.
        self._save = self._kept(_latest_save(saved, self._step))
        self._pickled: Any = self._kept(saved.get_field(self._step, self._save.parts - 1, METADATA))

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
            if self._kept(_latest_save(self._saved, self._step)) != self._save:
                raise Conflict(f"step {self._step} was saved again meanwhile; use a new reader")
        return _finished(None)

    def _load(self, items: list[Any], planner: Any) -> None:
        """Reads ahead into buffers of its own, as a planner may give all targets in one."""
        with ThreadPoolExecutor(READS_AT_ONCE) as pool:
            for start in range(0, len(items), READS_AT_ONCE):
                some = items[start : start + READS_AT_ONCE]
                for item, value in zip(some, pool.map(self._read, some)):
                    if item.type == LoadItemType.BYTE_IO:
                        planner.load_bytes(item, io.BytesIO(value))
                    else:
                        _fill(planner, item, tensor_of(value))

    def _read(self, item: Any) -> Any:
        """In the type that was stored, which need not be the one in the metadata."""
        index = None
        if item.type != LoadItemType.BYTE_IO:
            index = tuple(slice(at, at + n) for at, n in zip(item.storage_offsets, item.lengths))
        return self._kept(self._saved.get_field(self._step, *self._place_of(item), index))

    def _place_of(self, item: Any) -> _Place:
        return _Place(*self._metadata.storage_data[item.storage_index])

    def _kept(self, found: T | None) -> T:
        if found is None:
            raise InvalidArgument(f"step {self._step} is not whole, or is no longer kept")
        return found


def _fill(planner: Any, item: Any, read: Any) -> None:
    target = planner.resolve_tensor(item).detach()
    if target.shape != read.shape:  # `copy_` would broadcast.
        raise InvalidArgument(
            f"the piece of {item.dest_index.fqn!r} has the shape {tuple(read.shape)}, "
            f"but its target has {tuple(target.shape)}"
        )
    target.copy_(read)
    planner.commit_tensor(item, target)


def _finished(result: object) -> Any:
    future: Any = torch.futures.Future()
    future.set_result(result)
    return future
