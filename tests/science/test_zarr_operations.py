"""However a Zarr write ends, it writes no more. It undoes no other write. A read sees one value."""

import asyncio
import contextvars
import pickle
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from functools import partial

import dask.array
import numpy
import pytest
import xarray
import zarr
from zarr.core.sync import sync
from zarr.storage import MemoryStore, WrapperStore

import holdfast

CHUNKS = 400


@pytest.fixture(params=["Batched", "Fused"], autouse=True)
def pipeline(request):
    name = f"{request.param}CodecPipeline"
    if not hasattr(zarr.core.codec_pipeline, name):
        pytest.skip(f"this Zarr has no {name}")
    with zarr.config.set({"codec_pipeline.path": f"zarr.core.codec_pipeline.{name}"}):
        yield


class Own(zarr.abc.store.Store):
    """A program's own store, in which Holdfast's cannot be seen."""

    supports_writes = supports_deletes = supports_listing = True
    supports_partial_writes = False
    __eq__ = get = get_partial_values = exists = set = set_partial_values = delete = None
    list = list_prefix = list_dir = None
    CALLS = ("get", "exists", "set", "delete", "delete_dir", "list", "list_prefix", "list_dir")

    def __init__(self, inner):
        super().__init__()
        vars(self).update({name: getattr(inner, name) for name in self.CALLS})


class OwnWithSyncCalls(Own):
    CALLS = (*Own.CALLS, "get_sync", "set_sync", "delete_sync")


class Renaming(Own):
    """Its keys have nothing in common with the chunks' paths."""

    CALLS = ()

    def __init__(self, inner):
        super().__init__(inner)
        for name in "get", "exists", "set", "delete":
            call = getattr(inner, name)
            vars(self)[name] = lambda key, *how, call=call, **more: call(f"{key}~", *how, **more)


@pytest.fixture(
    params=[lambda store: store, WrapperStore, Own, OwnWithSyncCalls],
    ids=["plain", "wrapped", "own", "own_sync"],
)
def new_store(request, rank):
    return lambda: request.param(rank.zarr("out"))


@pytest.fixture
def store(new_store):
    return new_store()


@pytest.fixture
def array(store):
    return zarr.create_array(store, data=zarr.full((CHUNKS, 2), 7, dtype="i4")[:], chunks=(1, 2))


def before_each(monkeypatch, name, action):
    call = getattr(holdfast.Store, name)

    def patched(store, key, *args):
        action(key)
        return call(store, key, *args)

    monkeypatch.setattr(holdfast.Store, name, patched)


def versions(rank):
    return {key: rank.stat(key).version for key in rank.scan("out/")}


async def other_tasks():
    await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)


def test_an_error_of_a_codec_ends_the_write(rank, array):
    rank.put("out/c/3/0", b"no chunk")
    with pytest.raises((RuntimeError, ValueError)):
        array[:, 0] = 1
    at_error = versions(rank)
    sync(other_tasks())
    assert versions(rank) == at_error


async def test_an_error_ends_an_awaited_write(rank, array):
    rank.put("out/c/3/0", b"no chunk")
    with pytest.raises((RuntimeError, ValueError)):
        await array._async_array.setitem((slice(None), 0), 1)
    at_error = versions(rank)
    await other_tasks()
    assert versions(rank) == at_error


def test_ctrl_c_ends_the_write(rank, array, monkeypatch):
    def press(key):
        if key == "out/c/20/0":
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    before_each(monkeypatch, "put_if", press)
    with pytest.raises(KeyboardInterrupt):
        array[...] = 1
    at_error = versions(rank)
    sync(other_tasks())
    assert versions(rank) == at_error


async def test_a_cancellation_waits_for_the_puts_under_way(rank, array, monkeypatch):
    begun = threading.Event()
    before_each(monkeypatch, "put_if", lambda _: (begun.set(), threading.Event().wait(0.2)))
    write = asyncio.ensure_future(array._async_array.setitem(..., 1))
    await asyncio.to_thread(begun.wait)
    write.cancel()
    await asyncio.wait([write])
    at_end = versions(rank)
    await asyncio.sleep(0.5)
    assert versions(rank) == at_end


async def test_an_error_ends_a_resize(rank, array, monkeypatch):
    def fail(key):
        if not failed.is_set():
            failed.set()
            raise holdfast.Unavailable(key)

    failed = threading.Event()
    before_each(monkeypatch, "erase_if", fail)
    with pytest.raises(holdfast.Unavailable):
        await array._async_array.resize((1, 2))
    at_error = versions(rank)
    await other_tasks()
    assert versions(rank) == at_error


def test_another_error_does_not_hide_a_put_that_may_yet_happen(array, monkeypatch):
    both = threading.Barrier(2, timeout=60)

    def fail(key):
        both.wait()
        if key == "out/c/0/0":
            raise holdfast.Unavailable(key)
        threading.Event().wait(0.2)
        raise holdfast.Unknown(key)

    before_each(monkeypatch, "put_if", fail)
    with pytest.raises(holdfast.Unknown):
        array[:2] = 1


def test_an_interrupted_erasure_ends_before_the_next_write(rank, array, store, monkeypatch):
    class Interrupted:
        """An erasure that is slow, and whose first wait is cut short."""

        def __init__(self, prefix):
            self.thread = threading.Timer(0.5, lambda: erase_prefix(rank, prefix).wait())
            self.thread.start()
            self.is_first_wait = True

        def done(self):
            return not self.thread.is_alive()

        def wait(self):
            if self.is_first_wait:
                self.is_first_wait = False
                raise holdfast.Error("interrupted")
            self.thread.join()

    erase_prefix, erasures = holdfast.Store.erase_prefix, []
    monkeypatch.setattr(
        holdfast.Store,
        "erase_prefix",
        lambda _, at: erasures.append(Interrupted(at)) or erasures[0],
    )
    with pytest.raises(holdfast.Error, match="interrupted"):
        sync(store.delete_dir("c"))
    array[0] = 2
    erasures[0].wait()
    assert array[:2].tolist() == [[2, 2], [0, 0]]


@pytest.mark.parametrize("place", ["start", "end"])
@pytest.mark.parametrize("later", [[0, 0, 0, 0], [5, 6, 7, 8], [0, 6, 7, 8]])
def test_a_read_of_a_shard_that_changes_is_of_one_value(rank, store, monkeypatch, place, later):
    shards = {"shape": (4,), "index_location": place}
    array = zarr.create_array(store, shape=(4,), chunks=(1,), shards=shards, dtype="i4")
    array[:] = later
    shard = rank.get("out/c/0")
    array[:] = [1, 2, 3, 4]
    gets = []

    def change(key):
        gets.append(key)
        if len(gets) == 2:
            rank.put(key, shard.value) if shard else rank.erase(key)

    before_each(monkeypatch, "get_range", change)
    assert array[:3].tolist() == later[:3]


def test_a_lost_shard_takes_only_a_write_of_all_of_it(store, monkeypatch):
    def lost(_store, key):
        raise holdfast.Lost(key)

    array = zarr.create_array(store, shape=(5, 5), shards=(4, 4), chunks=(2, 2), dtype="i4")
    monkeypatch.setattr("holdfast.absent_chunks.check_not_lost", lost)
    for part in (0, (slice(3), 4), (4, 0)):
        with pytest.raises(holdfast.Lost):
            array[part]
        with pytest.raises(holdfast.Lost):
            array[part] = 1
    array[4], array[:4] = 2, 3
    assert array[:].tolist() == [[3] * 5] * 4 + [[2] * 5]


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_lost_chunk_takes_indices_that_cover_it(store, monkeypatch, zarr_format):
    def lost(_store, key):
        raise holdfast.Lost(key)

    layout = {"shape": (5, 2), "chunks": (2, 4), "zarr_format": zarr_format}
    array = zarr.create_array(store, dtype="i4", **layout)
    monkeypatch.setattr("holdfast.absent_chunks.check_not_lost", lost)
    for indexer, part in [
        (array, 0),
        (array, (4, 0)),
        (array.oindex, ([0, 0], slice(None))),
        (array.oindex, ([0, 1], [1])),
        (array.vindex, ([0, 1], [0, 1])),
    ]:
        with pytest.raises(holdfast.Lost):
            indexer[part] = 1
    array.oindex[[1, 0], :] = 2
    array.vindex[[2, 2, 3, 3], [0, 1, 0, 1]] = 3
    array[4] = 4
    assert array[:, 1].tolist() == [2, 2, 3, 3, 4]


def test_an_error_in_one_task_of_dask_ends_the_others(rank, array, monkeypatch):
    def fail_or_linger(key):
        if key == "out/c/0/0":
            assert other_has_begun.wait(60)
            raise holdfast.Unavailable(key)
        if int(key.split("/")[2]) >= CHUNKS // 2:
            other_has_begun.set()
            threading.Event().wait(0.05)

    other_has_begun = threading.Event()
    before_each(monkeypatch, "put_if", fail_or_linger)
    ones = dask.array.ones(array.shape, chunks=(CHUNKS // 2, 2), dtype="i4")
    with ThreadPoolExecutor(2) as pool:
        with pytest.raises(holdfast.Unavailable):
            ones.store(array, lock=False, scheduler="threads", pool=pool)
        at_error = versions(rank)
    assert versions(rank) == at_error


def test_an_array_on_another_store_keeps_its_pipeline(rank):
    rank.zarr("out")
    array = zarr.create_array(MemoryStore(), shape=(5,), shards=(4,), chunks=(2,), dtype="i4")
    array[1:] = 1
    assert type(array._async_array.codec_pipeline) is zarr.registry.get_pipeline_class()
    assert b"holdfast" not in pickle.dumps(array)
    assert array[:3].tolist() == [0, 1, 1]


LAYOUTS = {
    "chunks": {"chunks": (2,)},
    "shards": {"chunks": (1,), "shards": (2,)},
    "format_2": {"chunks": (2,), "zarr_format": 2},
}
each_layout = pytest.mark.parametrize("layout", LAYOUTS.values(), ids=LAYOUTS)
each_format = pytest.mark.parametrize("zarr_format", [2, 3])


def once_before(monkeypatch, names, action):
    """Runs `action` before the first of these calls on a key of "out/". The others wait for it."""
    lock, pending = threading.Lock(), [action]

    def act(key):
        if key.startswith("out/"):
            with lock:
                if pending:
                    contextvars.Context().run(pending.pop())

    for name in names:
        before_each(monkeypatch, name, act)


@pytest.fixture
def rival(rank):
    """The same Zarr store, through a handle whose keys lack the "out/" that the tests look for."""
    return rank.confined("ou").zarr("t")


def rivals_write(rival, layout, number, values):
    """Of one chunk. It is encoded now, as all of Zarr's threads may be waiting later."""
    stored = {}
    array = zarr.create_array(MemoryStore(stored), shape=(2 * number + 2,), dtype="i4", **layout)
    array[-2:] = values
    key = array.metadata.encode_chunk_key((number,))
    return (
        partial(rival.set_sync, key, stored[key])
        if key in stored
        else partial(rival.delete_sync, key)
    )


WRITES = ("put", "put_if", "erase", "erase_if")


@each_layout
@pytest.mark.parametrize("part", [0, slice(2), slice(None)], ids=["element", "chunk", "array"])
@pytest.mark.parametrize(("old", "mine", "later"), [(0, 1, 2), (7, 1, 2), (7, 0, 2), (7, 1, 0)])
def test_a_write_keeps_a_later_one(store, rival, monkeypatch, layout, part, old, mine, later):
    array = zarr.create_array(store, shape=(80,), dtype="i4", **layout)
    array[:] = old
    number = 39 if part == slice(None) else 0
    once_before(monkeypatch, WRITES, rivals_write(rival, layout, number, later))
    with pytest.raises(holdfast.Conflict, match="another writer changed the chunk"):
        array[part] = mine
    assert array[2 * number : 2 * number + 2].tolist() == [later, later]
    array[part] = mine
    assert (array[part] == mine).all()


@each_layout
@pytest.mark.parametrize("value", [0, 1])
def test_writers_of_the_same_values_do_not_conflict(store, rival, monkeypatch, layout, value):
    array = zarr.create_array(store, shape=(4,), dtype="i4", **layout)
    array[:] = 7
    once_before(monkeypatch, WRITES, rivals_write(rival, layout, 1, value))
    array[:] = value
    assert array[:].tolist() == [value] * 4


def test_a_write_does_not_bring_back_what_came_and_went(rank, store, monkeypatch):
    """The chunk is absent as the write begins and at its put, but not at its get."""
    array = zarr.create_array(store, shape=(4,), chunks=(2,), dtype="i1", compressors=None)
    get = holdfast.Store.get

    def get_between_writes(store, key):
        monkeypatch.setattr(holdfast.Store, "get", get)
        rank.put(key, b"\0\5")
        item = get(store, key)
        rank.erase(key)
        return item

    monkeypatch.setattr(holdfast.Store, "get", get_between_writes)
    with pytest.raises(holdfast.Conflict):
        array[::2] = 1
    assert 5 not in array[:]


@each_layout
def test_a_store_that_renames_keys_loses_no_update(rank, rival, monkeypatch, layout):
    array = zarr.create_array(Renaming(rank.zarr("out")), shape=(2,), dtype="i4", **layout)
    other = zarr.open_array(Renaming(rival))
    once_before(monkeypatch, WRITES, lambda: other.__setitem__(1, 2))
    with pytest.raises(holdfast.Conflict):
        array[0] = 1
    assert array[:].tolist() == [0, 2]


def test_a_store_that_renames_keys_writes_a_lost_shard(rank, monkeypatch):
    def lost(_store, key):
        raise holdfast.Lost(key)

    store = Renaming(rank.zarr("out"))
    array = zarr.create_array(store, shape=(2,), dtype="i4", **LAYOUTS["shards"])
    monkeypatch.setattr("holdfast.absent_chunks.check_not_lost", lost)
    with pytest.raises(holdfast.Lost):
        array[0] = 1
    array[:] = 2
    assert array[:].tolist() == [2, 2]


@pytest.mark.parametrize("writes_empty_chunks", [False, True])
def test_a_fill_value_over_an_absent_chunk_is_ordered_with_a_running_write(
    store, rival, monkeypatch, writes_empty_chunks
):
    """It stores nothing unless told to. The running write then comes second, and says so."""
    array = zarr.create_array(store, shape=(2,), chunks=(2,), dtype="i4")
    with zarr.config.set({"array.write_empty_chunks": writes_empty_chunks}):
        other = zarr.open_array(rival)
    once_before(monkeypatch, WRITES, lambda: other.__setitem__(..., 0))
    with pytest.raises(holdfast.Conflict) if writes_empty_chunks else nullcontext():
        array[0] = 1
    assert array[:].tolist() == [0 if writes_empty_chunks else 1, 0]


@each_format
@pytest.mark.parametrize("path", ["", "a", "g"])
@pytest.mark.parametrize("is_consolidated", [False, True])
def test_outdated_metadata_undoes_no_attribute(new_store, zarr_format, path, is_consolidated):
    def opened(**how):
        root = zarr.open_group(new_store(), **how)
        return root[path] if path else root

    root = zarr.create_group(new_store(), zarr_format=zarr_format)
    root.create_array("a", shape=(2,), dtype="i4")
    root.create_group("g")
    if is_consolidated:
        zarr.consolidate_metadata(new_store())
    first, second = opened(), opened()
    first.attrs["first"] = 1
    first.attrs["first"] = 2
    with pytest.raises(holdfast.Conflict, match="another writer changed the metadata"):
        second.attrs["second"] = 3
    opened(use_consolidated=False).attrs["second"] = 3
    assert dict(opened(use_consolidated=False).attrs) == {"first": 2, "second": 3}


@each_format
def test_two_appends_do_not_fill_the_same_rows(new_store, zarr_format):
    zarr.create_array(new_store(), data=numpy.ones(1), chunks=(1,), zarr_format=zarr_format)
    first, second, third = (zarr.open_array(new_store()) for _ in range(3))
    first.append([2])
    with pytest.raises(holdfast.Conflict):
        second.append([3])
    with pytest.raises(holdfast.Conflict):
        third.attrs["units"] = "m"  # It would store the old shape.
    zarr.open_array(new_store()).append([3])
    assert zarr.open_array(new_store())[:].tolist() == [1, 2, 3]


@each_format
@pytest.mark.parametrize("are_alike", [False, True])
def test_two_makers_of_a_group_must_agree(store, rival, monkeypatch, zarr_format, are_alike):
    def make(where, number):
        zarr.create_group(where, zarr_format=zarr_format, attributes={"maker": number})

    once_before(monkeypatch, WRITES, lambda: make(rival, 1))
    with nullcontext() if are_alike else pytest.raises(holdfast.Conflict):
        make(store, 1 if are_alike else 2)
    assert zarr.open_group(rival).attrs["maker"] == 1


@each_format
def test_consolidating_drops_no_later_member(store, rival, monkeypatch, zarr_format):
    def add_member():
        zarr.create_group(rival, path="b", zarr_format=zarr_format)
        zarr.consolidate_metadata(rival)

    zarr.create_group(store, path="a", zarr_format=zarr_format)
    once_before(monkeypatch, WRITES, add_member)
    zarr.consolidate_metadata(store)
    assert sorted(zarr.open_group(rival, use_consolidated=True)) == ["a", "b"]


@each_format
def test_a_group_may_change_after_another_store_has_consolidated_it(rank, zarr_format):
    group = zarr.create_group(rank.zarr("out"), zarr_format=zarr_format)
    group.create_group("a")
    zarr.consolidate_metadata(rank.zarr("out"))
    group.attrs["title"] = "depths"
    group = zarr.open_group(rank.zarr("out"), use_consolidated=False)
    assert (list(group), group.attrs["title"]) == (["a"], "depths")


def test_a_pickled_array_knows_what_it_was_opened_with(rank):
    array = zarr.create_array(rank.zarr("out"), shape=(1,), dtype="i4")
    first, second = (pickle.loads(pickle.dumps(array)) for _ in range(2))
    first.attrs["first"] = 1
    with pytest.raises(holdfast.Conflict):
        second.attrs["second"] = 2
    pickle.loads(pickle.dumps(first)).attrs["third"] = 3


def test_arrays_of_one_store_undo_no_change_of_each_other(store):
    first, second = zarr.create_array(store, shape=(1,), dtype="i4"), zarr.open_array(store)
    first.attrs["first"] = 1
    with pytest.raises(holdfast.Conflict):
        second.attrs["second"] = 2
    assert dict(zarr.open_array(store).attrs) == {"first": 1}


def test_listing_a_group_leaves_its_older_arrays_outdated(rank):
    group = zarr.create_group(rank.zarr("out"))
    array = group.create_array("a", shape=(1,), dtype="i4")
    zarr.open_array(rank.zarr("out"), path="a").attrs["first"] = 1
    assert dict(dict(group.arrays())["a"].attrs) == {"first": 1}
    with pytest.raises(holdfast.Conflict):
        array.attrs["second"] = 2
    assert dict(group["a"].attrs) == {"first": 1}


@each_format
def test_programs_that_take_turns_do_not_conflict(rank, zarr_format):
    stores = [rank.zarr("out"), rank.zarr("out")]
    for turn in range(6):
        store = stores[turn % 2]
        step = xarray.Dataset({"depth": ("t", [turn])}, {"t": [turn]}, {"turn": turn})
        how = {"append_dim": "t"} if turn % 3 else {"mode": "w", "zarr_format": zarr_format}
        step.to_zarr(store, **how)
        xarray.Dataset({f"v{turn}": ("x", [turn])}).to_zarr(store, mode="a")
        depth = zarr.open_group(store)["depth"]
        depth.attrs["a"] = turn
        xarray.open_zarr(store)
        zarr.open_group(store)
        depth.attrs["b"] = turn
        zarr.consolidate_metadata(store)
    assert xarray.open_zarr(stores[0]).depth.values.tolist() == [3, 4, 5]


@each_format
@pytest.mark.parametrize("path", ["", "a", "g"])
@pytest.mark.parametrize("is_consolidated", [False, True])
def test_making_a_member_does_not_hide_a_change(rank, zarr_format, path, is_consolidated):
    """Zarr reads the metadata of a new member's parents, but gives it to no group or array."""

    def opened(**how):
        root = zarr.open_group(rank.zarr("out"), **how)
        return root[path] if path else root

    root = zarr.create_group(rank.zarr("out"), zarr_format=zarr_format)
    root.create_array("a", shape=(2,), dtype="i4")
    root.create_group("g")
    if is_consolidated:
        zarr.consolidate_metadata(rank.zarr("out"))
    outdated = opened()
    opened().attrs["first"] = 1
    if is_consolidated:
        zarr.consolidate_metadata(rank.zarr("out"))
    make = partial(zarr.create_group, outdated.store, zarr_format=zarr_format)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda number: make(path=f"g/{number}"), range(8)))
    with pytest.raises(holdfast.Conflict):
        outdated.attrs["second"] = 2
    again = zarr.open_group(outdated.store, use_consolidated=False)
    make(path="g/last")
    (again[path] if path else again).attrs["second"] = 2
    assert dict(opened(use_consolidated=False).attrs) == {"first": 1, "second": 2}


@each_format
def test_ranks_may_write_a_group_each_with_xarrays_defaults(rank, zarr_format):
    def write(number):
        how = {"store": rank.zarr("out"), "group": str(number), "zarr_format": zarr_format}
        step.to_zarr(mode="a", **how)
        step.to_zarr(append_dim="t", **how)

    step = xarray.Dataset({"depth": ("t", [1])})
    zarr.create_group(rank.zarr("out"), zarr_format=zarr_format)
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(write, range(6)))
    root = zarr.open_group(rank.zarr("out"), use_consolidated=True)
    assert [root[f"{number}/depth"].shape for number in range(6)] == [(2,)] * 6


def test_a_group_may_change_after_another_store_has_consolidated_it_again(rank):
    zarr.create_group(rank.zarr("out"), path="a")
    zarr.consolidate_metadata(rank.zarr("out"))
    group = zarr.open_group(rank.zarr("out"), use_consolidated=False)
    zarr.create_group(rank.zarr("out"), path="b")
    zarr.consolidate_metadata(rank.zarr("out"))
    group.attrs["title"] = "depths"
    group = zarr.open_group(rank.zarr("out"))
    assert (sorted(group), group.attrs["title"]) == (["a", "b"], "depths")


@each_format
def test_two_makers_may_agree_on_a_new_shape_for_an_erased_array(rank, rival, zarr_format):
    class Overtaken(WrapperStore):
        async def set(self, key, value):
            await rival.set(key, value)
            await self._store.set(key, value)

    store = rank.zarr("out")
    zarr.create_array(store, shape=(1,), dtype="i4", zarr_format=zarr_format)
    rank.erase_prefix("out/").wait()
    zarr.create_array(Overtaken(store), shape=(2,), dtype="i4", zarr_format=zarr_format)
    assert zarr.open_array(store).shape == (2,)


def test_a_group_that_was_opened_as_it_was_made_may_change(rank):
    """Format 2 makes a group with two puts."""
    rank.put("out/.zgroup", b'{"zarr_format": 2}')
    group = zarr.open_group(rank.zarr("out"))
    rank.put("out/.zattrs", b"{}")
    group.attrs["title"] = "depths"
    assert zarr.open_group(rank.zarr("out")).attrs["title"] == "depths"


@each_format
def test_a_consolidated_group_may_change_after_it_has_made_a_member(rank, zarr_format):
    zarr.create_group(rank.zarr("out"), path="g", zarr_format=zarr_format, attributes={"a": 1})
    zarr.consolidate_metadata(rank.zarr("out"))
    group = zarr.open_group(rank.zarr("out"))["g"]
    group.create_group("member")
    group.attrs["b"] = 2
    assert dict(zarr.open_group(rank.zarr("out"), path="g").attrs) == {"a": 1, "b": 2}


@each_format
def test_a_refused_append_leaves_no_empty_row(rank, zarr_format):
    """Format 2 puts the shape and the attributes apart."""
    layout = {"chunks": (1,), "zarr_format": zarr_format}
    array = zarr.create_array(rank.zarr("out"), data=numpy.ones(1), **layout)
    zarr.open_array(rank.zarr("out")).attrs["units"] = "m"
    with pytest.raises(holdfast.Conflict):
        array.append([2])
    zarr.open_array(rank.zarr("out")).append([2])
    assert zarr.open_array(rank.zarr("out"))[:].tolist() == [1, 2]


@each_layout
@pytest.mark.parametrize("part", [slice(2, 3), slice(None)], ids=["chunk", "array"])
@pytest.mark.parametrize("value", [0, 2])
def test_an_outdated_shape_erases_no_appended_row(new_store, layout, part, value):
    """Zarr does not get a last chunk if it writes all that its array has of it."""
    array = zarr.create_array(new_store(), shape=(3,), dtype="i4", **layout)
    array[:] = 7
    array[part] = 1
    zarr.open_array(new_store()).append([5])
    with suppress(holdfast.Conflict):
        array[part] = value
        assert (array[part] == value).all()
    array = zarr.open_array(new_store())
    assert array[3] == 5
    array[2:3] = value
    assert array[2:].tolist() == [value, 5]


@each_layout
def test_a_store_with_a_cache_writes_parts_of_chunks(rank, layout):
    class Cached(WrapperStore):
        async def get(self, key, prototype, byte_range=None):
            return await cache.get(key, prototype, byte_range)

        async def set(self, key, value):
            await self._store.set(key, value)
            await cache.set(key, value)

    cache = MemoryStore()
    with zarr.config.set({"codec_pipeline.path": "zarr.core.codec_pipeline.BatchedCodecPipeline"}):
        array = zarr.create_array(Cached(rank.zarr("out")), shape=(3,), dtype="i4", **layout)
    for index in 0, 1, 2, 2:
        array[index] += 1
    assert zarr.open_array(rank.zarr("out"))[:].tolist() == [1, 1, 2]
