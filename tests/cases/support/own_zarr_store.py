"""Code for a process: a program's own Zarr store, which hands every call to another store."""

OWN_STORE = """
import zarr

class Own(zarr.abc.store.Store):
    supports_writes = supports_deletes = supports_listing = True

    def __init__(self, inner):
        super().__init__(read_only=inner.read_only)
        self.inner = inner

    def __eq__(self, other): return self is other
    async def get(self, *how, **more): return await self.inner.get(*how, **more)
    async def get_partial_values(self, *how): return await self.inner.get_partial_values(*how)
    async def exists(self, key): return await self.inner.exists(key)
    async def set(self, key, value): await self.inner.set(key, value)
    async def delete(self, key): await self.inner.delete(key)
    def list(self): return self.inner.list()
    def list_prefix(self, prefix): return self.inner.list_prefix(prefix)
    def list_dir(self, prefix): return self.inner.list_dir(prefix)
"""
