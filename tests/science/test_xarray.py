"""xarray and Dask on a running job and on its snapshots, also while nodes fail."""

import contextlib
import itertools
import pickle
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import distributed
import numpy
import pytest
import xarray
import zarr
from zarr.abc import store as abc

import holdfast


def dataset(seed=0):
    depth = numpy.random.default_rng(seed).random((8, 200, 100))
    return xarray.Dataset({"depth": (("t", "y", "x"), depth, {"units": "m"})}, {"t": range(8)})


def test_zarr_is_optional():
    check = "import holdfast, sys; assert not {'zarr', 'numpy'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", check], check=True)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_dataset_is_read_from_the_job_and_from_its_snapshot(rank, tmp_path, zarr_format):
    rank.put("out2", b"kept")
    dataset(1).to_zarr(rank.zarr("out"))
    dataset().to_zarr(rank.zarr("out/"), mode="w", zarr_format=zarr_format)
    rank.snapshot(tmp_path / "saved").wait()
    for store in rank, holdfast.open_snapshot(tmp_path / "saved"):
        assert xarray.open_zarr(store.zarr("out")).identical(dataset())
        assert store["out2"] == b"kept"


def test_shards_are_read_by_ranges(rank):
    depth = dataset().depth.values
    array = zarr.create_array(
        rank.zarr("a"), shape=depth.shape, dtype="f8", shards=(4, 200, 100), chunks=(1, 50, 50)
    )
    array[:] = depth  # With `data=`, Zarr 3.1.1 has several writers share a shard.
    assert numpy.array_equal(array[5, 40:60, 7], depth[5, 40:60, 7])


def test_a_copy_keeps_the_prefix_and_the_rights_of_its_handle(rank):
    writer = pickle.loads(pickle.dumps(rank.confined("lab/").zarr("a")))
    zarr.create_array(writer, data=numpy.arange(3))
    assert "lab/a/zarr.json" in rank
    reader = pickle.loads(pickle.dumps(rank.confined("lab/", read_only=True).zarr("a")))
    with pytest.raises(ValueError, match="read-only"):
        reader.delete_sync("zarr.json")
    with pytest.raises(ValueError, match="only be read"):
        reader.with_read_only(False)
    with pytest.raises(ValueError, match="path of a Zarr store"):
        rank.zarr("/")


def test_a_copy_never_opens_another_snapshot(rank, tmp_path):
    (tmp_path / "series").mkdir()
    for name, value in ("snapshot-000001", b"old"), ("snapshot-000002", b"new"):
        rank.put("out/key", value)
        rank.snapshot(tmp_path / "series" / name).wait()
        if value == b"old":
            first = pickle.dumps(holdfast.open_snapshot(tmp_path / "series").zarr("out"))
    assert pickle.loads(first).get_sync("key").to_bytes() == b"old"
    second = pickle.dumps(holdfast.open_snapshot(tmp_path / "series").zarr("out"))
    shutil.rmtree(tmp_path / "series" / name)
    rank.put("out/key", b"newer")
    rank.snapshot(tmp_path / "series" / name).wait()
    with pytest.raises(holdfast.Closed, match="another snapshot"):
        pickle.loads(second).get_sync("key")


@pytest.mark.parametrize("was_used", [False, True])
def test_a_copy_never_reads_the_next_job_as_empty(open_rank, tmp_path, was_used):
    first = open_rank(tmp_path)
    copy = pickle.loads(pickle.dumps(zarr.create_array(first.zarr("a"), data=numpy.ones(3))))
    assert not was_used or copy[0] == 1
    first.close()
    open_rank(tmp_path)
    with pytest.raises(holdfast.Closed):
        copy[0]


@pytest.mark.parametrize("size", [64 << 20, (64 << 20) + 1])
def test_a_chunk_of_any_size_is_read_listed_saved_and_freed(rank, tmp_path, size):
    values = numpy.random.default_rng(1).integers(256, size=size, dtype="u1")
    store = rank.zarr("a")
    array = zarr.create_array(store, shape=(size,), chunks=(size,), dtype="u1", compressors=None)
    array[:] = values
    for request, part in [
        (abc.RangeByteRequest(5, size + 9), values[5:]),
        (abc.OffsetByteRequest(size - 3), values[-3:]),
        (abc.OffsetByteRequest(size + 3), values[:0]),
        (abc.SuffixByteRequest(7), values[-7:]),
    ]:
        assert store.get_sync("c/0", byte_range=request).to_bytes() == part.tobytes()
    assert sorted(rank.scan("a/")) == ["a/c/0", "a/zarr.json"]
    rank.snapshot(tmp_path / "saved").wait()
    saved = holdfast.open_snapshot(tmp_path / "saved")
    assert sorted(saved.scan_level("a/")) == ["a/c/", "a/zarr.json"]
    assert (zarr.open_array(saved.zarr("a"), mode="r")[:] == values).all()
    zarr.open_group(store, mode="w")
    assert rank.snapshot(tmp_path / "emptied").wait() == 1


def test_writers_of_regions_give_a_calm_runs_bits_through_a_death_and_a_pause(servers):
    def write(output, t):
        """Each round builds on the last, so one lost or stale chunk changes the result."""
        for _ in range(6):
            part = xarray.open_zarr(output, chunks=None).isel(t=[t]).drop_vars("t")
            (part * 3 % 1).to_zarr(output, region={"t": slice(t, t + 1)})

    guest = holdfast.attach(servers.settings["DIR"])  # It has no retry_for.
    output = guest.zarr("out")
    alone = {"host": "127.0.0.1", "dashboard_address": None, "memory_limit": 0}
    with distributed.Client(n_workers=2, threads_per_worker=2, **alone) as dask:
        dataset().chunk(t=1).to_zarr(output)
        version = servers.store.stat("out/depth/c/0/0/0").version
        writers = [dask.submit(write, output, t, priority=-t) for t in range(8)]
        servers.store.wait_version("out/depth/c/0/0/0", version, timeout=120)
        servers.nodes[1].kill()
        servers.nodes[2].send_signal(signal.SIGSTOP)
        list(itertools.islice(distributed.as_completed(writers), 4))
        servers.nodes[2].send_signal(signal.SIGCONT)
        dask.gather(writers)
        got = xarray.open_zarr(output).depth.values
    calm = dataset().depth.values
    for _ in range(6):
        calm = calm * 3 % 1
    assert got.tobytes() == calm.tobytes()


def test_writers_of_one_chunk_hear_the_truth_through_a_death_and_a_pause(servers):
    def write(writer):
        array, written = zarr.open_array(servers.store.zarr("out")), []
        for index in range(writer, array.size, 4):
            if index == 100:
                servers.nodes[1].kill()
                servers.nodes[2].send_signal(signal.SIGSTOP)
            if index == 200:
                servers.nodes[2].send_signal(signal.SIGCONT)
            with contextlib.suppress(holdfast.Conflict):
                array[index] = 1
                written.append(index)
        return written

    array = zarr.create_array(servers.store.zarr("out"), shape=(400,), chunks=(20,), dtype="i4")
    with ThreadPoolExecutor(4) as pool:
        written = sorted(itertools.chain(*pool.map(write, range(4))))
    assert written and numpy.flatnonzero(array[:]).tolist() == written


def test_the_manuals_example(rank, tmp_path, monkeypatch):
    page = (Path(__file__).resolve().parents[2] / "docs" / "zarr.md").read_text()
    monkeypatch.setenv("HOLDFAST_DIR", str(tmp_path / "job"))
    monkeypatch.chdir(tmp_path)
    exec(page.split("```")[1].removeprefix("python"), {})
    assert list(xarray.load_dataset("depth.nc").depth) == [1.5, 2.5]
