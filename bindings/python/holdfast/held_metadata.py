"""Compares the metadata that a Zarr array or group holds with a stored document."""

from __future__ import annotations

import json
from hashlib import blake2b
from typing import Any

from zarr.core.buffer import default_buffer_prototype
from zarr.core.group import GroupMetadata

Document = dict[str, Any]
COPIES = "consolidated_metadata"
_NOTE = "_stored_attributes"  # Of plain types, so that a pickle names no class of ours.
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


def note_stored_attributes(node: Any, their_digest: bytes) -> None:
    """Zarr changes attributes in place before it saves them, and its other fields never."""
    _notes(node)[node.store_path.path] = their_digest


def stored_attributes(node: Any) -> bytes:
    """The digest of those that an array or group was read or last stored with."""
    if (path := node.store_path.path) not in (notes := _notes(node)):
        notes[path] = digest(node.metadata.attributes)
    return notes[path]


def _notes(node: Any) -> dict[str, bytes]:
    """On the metadata, which the objects of one node may share, and so may several nodes."""
    notes: dict[str, bytes] = vars(node.metadata).setdefault(_NOTE, {})
    return notes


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
    if (edges := _edges(stored)) is None:
        return _are_alike(metadata, stored, _NOT_OF_CHUNKS)
    held = _edges(_spelt(metadata))  # Such a grid grows with its array.
    if held is None or any(a != b for axis in zip(held, edges) for a, b in zip(*axis)):
        return False
    return _are_alike(metadata, stored, (*_NOT_OF_CHUNKS, "chunk_grid"))


def _edges(document: Document) -> list[list[int]] | None:
    """The lengths of a rectilinear grid's chunks along each axis. None for any other grid."""
    axes = document.get("chunk_grid", {}).get("configuration", {}).get("chunk_shapes")
    if axes is None:
        return None
    edges = []
    for axis, length in zip(axes, document["shape"]):
        runs = [[axis, -(-length // axis)]] if isinstance(axis, int) else axis
        runs = [[run, 1] if isinstance(run, int) else run for run in runs]
        edges.append([edge for edge, count in runs for _ in range(count)])
    return edges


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
