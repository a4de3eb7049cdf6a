"""An array or group that is outdated changes nothing, whichever of its calls is used."""

import asyncio
import contextvars
import json

import numpy
import pytest
import xarray
import zarr
from dask.base import tokenize
from zarr.core.group import GroupMetadata
from zarr.storage import WrapperStore

import holdfast

each_format = pytest.mark.parametrize("zarr_format", [2, 3])


class Encoding(WrapperStore):
    """Holdfast can parse none of its documents, and has them in another folder."""

    async def get(self, key, prototype, byte_range=None):
        value = await self._store.get("in/" + key, prototype)
        return value and prototype.buffer.from_bytes(value.to_bytes()[::-1])

    async def set(self, key, value):
        await self._store.set("in/" + key, type(value).from_bytes(value.to_bytes()[::-1]))

    async def exists(self, key):
        return await self._store.exists("in/" + key)

    async def delete(self, key):
        await self._store.delete("in/" + key)

    async def delete_dir(self, prefix):
        await self._store.delete_dir("in/" + prefix)

    get_sync = set_sync = delete_sync = None


@pytest.fixture(params=[lambda store: store, Encoding], ids=["plain", "encoding"])
def store(request, rank):
    return request.param(rank.zarr("out"))


def stored(rank):
    return {key: rank[key] for key in rank.scan("out/")}


def make(store, zarr_format, **how):
    how = {"shape": (4,), "chunks": (1,), "dtype": "i4", "overwrite": True, **how}
    array = zarr.create_array(store, zarr_format=zarr_format, **how)
    array[:] = 1
    return array


CHANGES = {
    "attribute": lambda array: array.attrs.put({"units": "m"}),
    "append": lambda array: array.append([5]),
    "shrink": lambda array: array.resize((1,)),
    "write": lambda array: array.__setitem__(..., 7),
    "erasing_write": lambda array: array.__setitem__(0, 0),
}


@each_format
@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
@pytest.mark.parametrize(
    "new",
    [None, {"fill_value": 9}, {"compressors": None}, {"dtype": "f4"}, {"chunks": (2,)}],
    ids=str,
)
def test_an_array_that_was_deleted_or_made_again_changes_nothing(
    rank, store, zarr_format, change, new
):
    old = make(store, zarr_format)
    make(store, zarr_format, **new) if new else rank.erase_prefix("out/").wait()
    before = stored(rank)
    with pytest.raises(holdfast.Conflict):
        change(old)
    assert stored(rank) == before


@each_format
def test_an_array_that_is_up_to_date_makes_every_change(store, zarr_format):
    array = make(store, zarr_format)
    for change in [*CHANGES.values()] * 2:
        change(array)
    array.resize((3,))
    array = zarr.open_array(store)
    assert (array[:].tolist(), dict(array.attrs)) == ([0, 0, 0], {"units": "m"})


@each_format
def test_an_array_may_write_after_another_has_changed_attributes_and_shape(store, zarr_format):
    array = make(store, zarr_format)
    zarr.open_array(store).update_attributes({"units": "m"}).append([2])
    array[0] = 3
    assert zarr.open_array(store)[:].tolist() == [3, 1, 1, 1, 2]


@each_format
def test_metadata_that_another_program_has_spelt_may_change(rank, zarr_format):
    make(rank.zarr("out"), zarr_format)
    key = "out/zarr.json" if zarr_format == 3 else "out/.zarray"
    document = json.loads(rank[key])
    del document["storage_transformers" if zarr_format == 3 else "dimension_separator"]
    rank.put(key, json.dumps(document).encode())
    array = zarr.open_array(rank.zarr("out"))
    array[0] = 2
    array.append([3])
    assert zarr.open_array(rank.zarr("out"))[:].tolist() == [2, 1, 1, 1, 3]


@each_format
def test_arrays_that_share_a_groups_copy_take_turns(rank, zarr_format):
    group = zarr.create_group(rank.zarr("out"), zarr_format=zarr_format)
    group.create_array("a", shape=(1,), dtype="i4")
    group = zarr.consolidate_metadata(rank.zarr("out"))
    first, second = group["a"], group["a"]
    first.attrs["first"] = 1
    second.attrs["second"] = 2
    assert dict(zarr.open_array(rank.zarr("out"), path="a").attrs) == {"first": 1, "second": 2}


@each_format
def test_a_groups_awaited_update_undoes_no_attribute(store, zarr_format):
    group = zarr.create_group(store, zarr_format=zarr_format)
    updated = asyncio.run(group.update_attributes_async({"first": 1}))
    with pytest.raises(holdfast.Conflict):
        asyncio.run(group.update_attributes_async({"second": 2}))
    updated.attrs["third"] = 3
    assert dict(zarr.open_group(store).attrs) == {"first": 1, "third": 3}


@each_format
@pytest.mark.parametrize("removes", [False, True])
def test_a_group_with_outdated_copies_drops_no_later_member(rank, zarr_format, removes):
    store = rank.zarr("out")
    zarr.create_group(store, path="a", zarr_format=zarr_format)
    group = zarr.consolidate_metadata(store)
    zarr.create_group(store, path="b", zarr_format=zarr_format)
    if removes:
        zarr.open_group(store).attrs["title"] = "depths"
    zarr.consolidate_metadata(store)
    if removes:
        del group["a"]
    else:
        group.attrs["title"] = "depths"
    group = zarr.open_group(store, use_consolidated=True)
    assert (sorted(group), group.attrs["title"]) == (["b"] if removes else ["a", "b"], "depths")


def test_nodes_that_were_made_from_one_metadata_change_apart(rank):
    made = dict(
        zarr.create_hierarchy(store=rank.zarr("out"), nodes=dict.fromkeys("ab", GroupMetadata()))
    )
    made["a"].attrs["name"] = "a"
    made["b"].attrs["name"] = "b"
    assert [zarr.open_group(rank.zarr("out"))[name].attrs["name"] for name in "ab"] == ["a", "b"]


@pytest.mark.skipif("rectilinear_chunks" not in zarr.config.get("array"), reason="older Zarr")
def test_a_rectilinear_array_may_grow_but_not_be_cut_anew(rank):
    def make(edges):
        return zarr.create_array(
            rank.zarr("out"), shape=(4,), chunks=[edges], dtype="i4", overwrite=True
        )

    with zarr.config.set({"array.rectilinear_chunks": True}):
        old = make([1, 1, 2])
        old.append([5])
        old[:4] = 1
        assert zarr.open_array(rank.zarr("out"))[:].tolist() == [1, 1, 1, 1, 5]
        new = make([2, 1, 1])
        with pytest.raises(holdfast.Conflict):
            old[1] = 7
        assert not new[:].any()


def test_two_makers_of_a_hierarchy_must_agree(rank):
    class Overtaken(WrapperStore):
        async def set(self, key, value):
            rank.put("out/" + key, b'{"zarr_format": 3, "node_type": "group"}')
            await self._store.set(key, value)

    nodes = {"": GroupMetadata(attributes={"maker": 2})}
    with pytest.raises(holdfast.Conflict):
        dict(zarr.create_hierarchy(store=Overtaken(rank.zarr("out")), nodes=nodes))


@each_format
@pytest.mark.parametrize("resizes_before_rival", range(3))
def test_of_two_appends_of_xarray_one_changes_nothing(
    rank, monkeypatch, zarr_format, resizes_before_rival
):
    def append(time, names):
        row = xarray.Dataset({name: ("t", [time]) for name in names}, {"t": [time]})
        try:
            row.to_zarr(rank.zarr("out"), append_dim="t")
            times.append(time)
        except holdfast.Conflict:
            pass

    def resize(array, shape):
        if next(resizes) == resizes_before_rival:
            contextvars.Context().run(append, 2, "vu")
        plain(array, shape)

    first = xarray.Dataset({name: ("t", [0]) for name in "uv"}, {"t": [0]})
    first.to_zarr(rank.zarr("out"), zarr_format=zarr_format)
    times, resizes, plain = [0], iter(range(9)), zarr.Array.resize
    monkeypatch.setattr(zarr.Array, "resize", resize)
    append(1, "uv")
    found = xarray.open_zarr(rank.zarr("out"), consolidated=False)
    assert len(times) == 2
    assert [found[name].values.tolist() for name in "tuv"] == [times] * 3


def test_dask_names_a_job_afresh_and_a_snapshot_alike(rank, tmp_path):
    zarr.create_array(rank.zarr("out"), data=numpy.ones(1))
    # The oldest Zarr cannot open a WrapperStore only to read.
    for store, mode in (rank.zarr("out"), "r"), (WrapperStore(rank.zarr("out")), None):
        before = tokenize(store, ensure_deterministic=True)
        zarr.open_array(store, mode=mode)
        assert tokenize(store, ensure_deterministic=True) != before
    rank.snapshot(tmp_path / "saved").wait()
    saved = holdfast.open_snapshot(tmp_path / "saved").zarr("out")
    before = tokenize(zarr.open_array(saved, mode="r").store)
    assert tokenize(zarr.open_array(saved, mode="r").store) == before
