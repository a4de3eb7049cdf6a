"""Makes racing appends of xarray to one dataset conflict before either has changed an array.

xarray opens each array just before it enlarges it. So no array would be outdated, and two appends
could take their rows in another order in each variable. See journal/zarr-objects.md.
"""

from __future__ import annotations

from collections.abc import Callable
from contextvars import ContextVar
from functools import partial
from typing import Any

from .errors import Conflict
from .import_hooks import when_imported
from .wrapping import Method, wrap_method

_opened: ContextVar[dict[str, Any]] = ContextVar("arrays_of_append")


def install(is_ours: Callable[[object], bool]) -> None:
    def hook(module: Any) -> None:
        if hasattr(module.ZarrStore, "_open_existing_array"):  # Older xarray appends otherwise.
            wrap_method(module.ZarrStore, "_open_existing_array", _opening_once)
            wrap_method(module.ZarrStore, "set_variables", partial(_appending, is_ours=is_ours))

    when_imported("xarray.backends.zarr", hook)


def _appending(method: Method, is_ours: Callable[[object], bool]) -> Method:
    def set_variables(backend: Any, variables: Any, *args: Any, **kwargs: Any) -> Any:
        axis = backend._append_dim
        if axis is None or not is_ours(backend.zarr_group.store):
            return method(backend, variables, *args, **kwargs)
        stored = backend.array_keys()
        growing = [name for name in variables if name in stored and axis in variables[name].dims]
        # All writers begin with the same array, which lets only one of them through.
        growing.sort(key=lambda name: (name != axis, name))
        arrays = {name: backend._open_existing_array(name=name) for name in growing}
        lengths = {name: arrays[name].shape[variables[name].dims.index(axis)] for name in growing}
        if len({*lengths.values()}) > 1:
            raise Conflict(
                f"the variables differ in length along {axis!r} ({lengths}), so another append is "
                "under way or has failed; repeat yours, or first resize them to one length"
            )
        token = _opened.set(arrays)
        try:
            ordered = {name: variables[name] for name in [*growing, *variables]}
            return method(backend, ordered, *args, **kwargs)
        finally:
            _opened.reset(token)

    return set_variables


def _opening_once(method: Method) -> Method:
    def open_array(backend: Any, *, name: str) -> Any:
        arrays = _opened.get({})
        return arrays[name] if name in arrays else method(backend, name=name)

    return open_array
