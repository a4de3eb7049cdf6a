"""However a Zarr write ends, it writes no more. A read of a shard sees one value."""

import asyncio
import pickle
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import dask.array
import pytest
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


@pytest.fixture(
    params=[lambda store: store, WrapperStore, Own, OwnWithSyncCalls],
    ids=["plain", "wrapped", "own", "own_sync"],
)
def store(request, rank):
    return request.param(rank.zarr("out"))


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
    before_each(monkeypatch, "put", press)
    with pytest.raises(KeyboardInterrupt):
        array[...] = 1
    at_error = versions(rank)
    sync(other_tasks())
    assert versions(rank) == at_error


async def test_a_cancellation_waits_for_the_puts_under_way(rank, array, monkeypatch):
    begun = threading.Event()
    before_each(monkeypatch, "put", lambda _: (begun.set(), threading.Event().wait(0.2)))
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
    before_each(monkeypatch, "erase", fail)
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

    before_each(monkeypatch, "put", fail)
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
def test_a_lost_chunk_takes_indices_that_cover_it(rank, monkeypatch, zarr_format):
    def lost(_store, key):
        raise holdfast.Lost(key)

    layout = {"shape": (5, 2), "chunks": (2, 4), "zarr_format": zarr_format}
    array = zarr.create_array(rank.zarr("out"), dtype="i4", **layout)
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
    before_each(monkeypatch, "put", fail_or_linger)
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
