"""Zarr's own tests of a store."""

import pickle

import pytest
from zarr.core.buffer import cpu
from zarr.testing.store import StoreTests

from holdfast.zarr import ZarrStore


class TestOnARank(StoreTests[ZarrStore, cpu.Buffer]):
    store_cls = ZarrStore
    buffer_cls = cpu.Buffer

    @pytest.fixture
    def store_kwargs(self, rank):
        self.rank = rank
        rank.put("outside", b"")  # No listing may show it.
        return {"store": rank, "path": "out"}

    async def set(self, store, key, value):
        self.rank.put(f"out/{key}", value.to_bytes())

    async def get(self, store, key):
        return self.buffer_cls.from_bytes(self.rank[f"out/{key}"])

    def test_store_repr(self, store, tmp_path):
        assert repr(store) == f"<holdfast.ZarrStore 'out/' of '{tmp_path}/job'>"

    def test_store_supports_writes(self, store):
        assert store.supports_writes

    def test_store_supports_listing(self, store):
        assert store.supports_listing


class TestUnpickled(TestOnARank):
    @pytest.fixture
    async def store(self, open_kwargs):
        return pickle.loads(pickle.dumps(await ZarrStore.open(**open_kwargs)))
