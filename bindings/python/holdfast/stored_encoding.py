"""A Zarr array writes no chunk once it has been deleted, or made again with another encoding."""

from __future__ import annotations

from typing import Any

from .errors import Conflict
from .held_metadata import Document, has_same_encoding, name_of_document, parsed


class StoredEncoding:
    def __init__(self, metadata: Any) -> None:
        self._metadata = metadata
        self._accepted: tuple[bytes, Document] = b"", {}  # So that most writes parse nothing.

    def key_beside(self, chunk: str) -> str:
        depth = self._metadata.encode_chunk_key((0,) * self._metadata.ndim).count("/") + 1
        return "/".join([*chunk.split("/")[:-depth], name_of_document(self._metadata)])

    async def check(self, chunk: Any, stored: bytes | None) -> Document:
        """`stored` is what Holdfast has at `key_beside`, which a wrapper may move or encode."""
        if document := self._if_accepted(stored):
            return document
        value = await type(chunk)(chunk.store, key := self.key_beside(chunk.path)).get()
        if document := self._if_accepted(None if value is None else value.to_bytes()):
            return document
        what = "deleted the array" if value is None else "changed the encoding in"
        raise Conflict(
            f"another writer has {what} {key!r} since this array was opened; open it again, "
            "with use_consolidated=False, and repeat the write"
        )

    def _if_accepted(self, text: bytes | None) -> Document | None:
        if text == (accepted := self._accepted)[0]:
            return accepted[1]
        if not (
            text and (document := parsed(text)) and has_same_encoding(self._metadata, document)
        ):
            return None
        self._accepted = text, document
        return document
