"""Compares the metadata that a Zarr array or group holds with a stored document."""

from __future__ import annotations

import json
from hashlib import blake2b
from typing import Any

from zarr.core.buffer import default_buffer_prototype
from zarr.core.group import GroupMetadata

Document = dict[str, Any]
COPIES = "consolidated_metadata"
_NOTE = "_stored_attributes"  # Plain bytes, so that a pickle names no class of ours.
_NOT_OF_CHUNKS = ("shape", "dimension_names")


def parsed(text: bytes) -> Document | None:
    """None if a program's own store has encoded it."""
    try:
        document = json.loads(text)
    except ValueError:
        return None
    return document if isinstance(document, dict) else None


def digest(attributes: object) -> bytes:
    try:
        text = json.dumps(json.loads(json.dumps(attributes)), sort_keys=True)
    except (TypeError, ValueError):  # Zarr will refuse to store them.
        return b""
    return blake2b(text.encode(), digest_size=16).digest()


def note_attributes_as_stored(metadata: Any) -> None:
    """Zarr changes attributes in place before it saves them, and its other fields never."""
    object.__setattr__(metadata, _NOTE, digest(metadata.attributes))


def stored_attributes(metadata: Any) -> bytes:
    """The digest of those that it was read or last stored with. Arrays may share one `metadata`."""
    if not hasattr(metadata, _NOTE):
        note_attributes_as_stored(metadata)
    return bytes(getattr(metadata, _NOTE))


def name_of_document(metadata: Any) -> str:
    if metadata.zarr_format == 3:
        return "zarr.json"
    return ".zgroup" if isinstance(metadata, GroupMetadata) else ".zarray"


def has_same_layout(metadata: Any, stored: Document) -> bool:
    """Whether all is the same but the attributes, and a group's copies of its members."""
    if isinstance(metadata, GroupMetadata):
        return bool(stored.get("node_type", "group") == "group")
    return _are_alike(metadata, stored, ())


def has_same_encoding(metadata: Any, stored: Document) -> bool:
    """Whether the stored array would read this one's chunks rightly."""
    grid = stored.get("chunk_grid", {}).get("name", "regular")  # Any other grows with its array.
    return _are_alike(metadata, stored, (*_NOT_OF_CHUNKS, *["chunk_grid"] * (grid != "regular")))


def _are_alike(metadata: Any, stored: Document, ignored: tuple[str, ...]) -> bool:
    def kept(document: Document) -> bytes:
        return digest({k: v for k, v in document.items() if k not in ("attributes", *ignored)})

    held = kept(_spelt(metadata))
    if held == kept(stored):
        return True
    try:  # Another program may spell the same thing differently.
        return held == kept(_spelt(type(metadata).from_dict(stored)))
    except (KeyError, TypeError, ValueError):
        return False


def _spelt(metadata: Any) -> Document:
    documents = metadata.update_attributes({}).to_buffer_dict(default_buffer_prototype())
    return dict(json.loads(documents[name_of_document(metadata)].to_bytes()))
