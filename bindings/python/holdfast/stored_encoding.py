"""A Zarr array writes no chunk once it has been deleted, or made again with another encoding."""

from __future__ import annotations

from typing import Any

from .errors import Conflict
from .held_metadata import has_same_encoding, name_of_document, parsed


class StoredEncoding:
    def __init__(self, metadata: Any) -> None:
        self._metadata = metadata
        self._accepted = b""  # The last stored document, so that most writes parse none.

    def key_beside(self, chunk: str) -> str:
        depth = self._metadata.encode_chunk_key((0,) * self._metadata.ndim).count("/") + 1
        return "/".join([*chunk.split("/")[:-depth], name_of_document(self._metadata)])

    async def check(self, chunk: Any, stored: bytes | None) -> None:
        """`stored` is what Holdfast has at `key_beside`, which a wrapper may move or encode."""
        if self._accepts(stored):
            return
        value = await type(chunk)(chunk.store, key := self.key_beside(chunk.path)).get()
        if not self._accepts(None if value is None else value.to_bytes()):
            what = "deleted the array" if value is None else "changed the encoding in"
            raise Conflict(
                f"another writer has {what} {key!r} since this array was opened; open it again, "
                "with use_consolidated=False, and repeat the write"
            )

    def _accepts(self, text: bytes | None) -> bool:
        if not text:
            return False
        if text != self._accepted:
            if (document := parsed(text)) is None:
                return False
            if not has_same_encoding(self._metadata, document):
                return False
            self._accepted = text
        return True
