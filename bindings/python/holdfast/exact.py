"""Makes a NumPy array of just the values that were given, or refuses them.

By itself NumPy drops masks, and changes the elements of a list until one type fits them all.
"""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

from . import _native
from .errors import InvalidArgument
from .tensors import array_of, is_tensor, label_of

MOST_AXES = 32
SEQUENCE_METHODS = "__len__", "__getitem__"
MEMORY_ATTRIBUTES = "__array_interface__", "__array_struct__"
NUMBER_KINDS = "biufc"


def exact_array(values: Any) -> Any:
    import numpy

    if type(values) is numpy.ndarray:
        return values
    elements = _unwrapped(values)
    try:
        array = numpy.asarray(elements)
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidArgument(f"the values make no array: {error}") from None
    # No call takes objects or records, and that refusal is the clearer one.
    is_taken = array.dtype.kind not in "OV" or label_of(array.dtype)
    if isinstance(elements, (list, str)) and is_taken:
        _check_kept(elements, array)
    return array


def _unwrapped(values: Any, depth: int = 0) -> Any:
    """Nested lists of scalars, arrays and buffers, none of which has a masked element."""
    import numpy

    scalars = (int, float, complex, str, bytes, numpy.generic)
    if isinstance(values, scalars):
        return values
    if is_tensor(values):
        return array_of(values)
    if hasattr(values, "__array__"):
        if hasattr(values, "__dask_graph__") and hasattr(values, "compute"):
            values = values.compute()  # Its __array__ would do so too, and then drop the mask.
        array = numpy.asanyarray(values)  # A netCDF variable, for one, gives a masked array.
        if isinstance(array, numpy.ma.MaskedArray) and numpy.count_nonzero(array.mask):
            raise InvalidArgument("the array has masked elements; use its filled() and mask apart")
        if array.dtype.kind not in "OV":
            _check_columns(values, array)
        return array
    if not isinstance(values, (list, tuple)):
        if (buffer := _buffer_of(values)) is not None:
            _native.check_elements(buffer)
            return values
        if not _is_read_by_item(values):
            return values
    if depth == MOST_AXES:
        raise InvalidArgument(f"an array has at most {MOST_AXES} axes")
    is_plain = type(values) in (list, tuple)
    if is_plain and all(issubclass(kind, scalars) for kind in set(map(type, values))):
        return list(values)
    parts = []
    for given in values:
        part = _unwrapped(given, depth + 1)
        # Code that makes parts on demand may make the next in the same memory.
        is_made = not is_plain or part is not given
        is_memory = not isinstance(part, (list, *scalars))
        parts.append(exact_array(part).copy() if is_made and is_memory else part)
    return parts


def _check_columns(values: Any, array: Any) -> None:
    """pandas, Arrow and Polars give all columns one type, and make NaN of missing elements."""
    import numpy

    kind = type(values)  # An object may also give its labels as attributes.
    if array.ndim == 2 and hasattr(kind, "columns"):
        for index, column in enumerate(_columns_of(values)):
            _check_kept(exact_array(column), array[:, index])
    elif array.ndim == 1 and hasattr(kind, "dims") and hasattr(kind, "data"):
        _check_columns(values.data, array)  # xarray may hold such a column.
    elif array.ndim == 1:
        missing = values.null_count if hasattr(kind, "null_count") else 0
        if hasattr(kind, "isna") and not isinstance(values.dtype, numpy.dtype):
            missing = values.isna().any()
        if missing() if callable(missing) else missing:
            raise InvalidArgument("the column has missing elements; fill them, and mask apart")


def _columns_of(table: Any) -> list[Any]:
    if hasattr(table, "items"):
        return [column for _, column in table.items()]
    return [table[column] if isinstance(column, str) else column for column in table.columns]


def _buffer_of(values: Any) -> memoryview | None:
    try:
        return memoryview(values)
    except TypeError:
        return None


def _is_read_by_item(values: Any) -> bool:
    """Whether NumPy takes it for a sequence, which needs no base class."""
    return (
        not isinstance(values, Mapping)
        and all(hasattr(values, name) for name in SEQUENCE_METHODS)
        and not any(hasattr(values, name) for name in MEMORY_ATTRIBUTES)
    )


def _check_kept(given: Any, kept: Any) -> None:
    if not isinstance(given, list):
        if not _is_kept(given, kept):
            raise InvalidArgument(
                f"an array of {kept.dtype} would change {given!r:.60}; "
                "pass a NumPy array of the type that you mean"
            )
    elif not _are_same_numbers(given, kept):
        for index, part in enumerate(given):
            _check_kept(part, kept[index, ...])


def _are_same_numbers(given: list[Any], kept: Any) -> bool:
    """Spares the usual lists a check of each element."""
    if kept.dtype.kind not in NUMBER_KINDS:
        return False
    kinds = set(map(type, given))
    if kinds == {kept.dtype.type} or kinds == {float}:
        return True
    return kinds <= {bool, int, float, complex} and bool(kept.tolist() == given)


def _is_kept(given: Any, kept: Any) -> bool:
    import numpy

    if isinstance(given, (str, bytes)):
        return bool(kept.item() == given)
    own = numpy.asarray(given)
    if own.dtype == kept.dtype:
        return label_of(own.dtype) == label_of(kept.dtype)
    before, after = own.dtype.kind, kept.dtype.kind
    if before in "iu" and after in "fc":
        return bool(own.tolist() == kept.tolist())  # Python compares ints with floats exactly.
    if before == after and before in "mM":  # A finer unit has a shorter range.
        return bool(numpy.array_equal(kept.astype(own.dtype), own, equal_nan=True))
    return before == after or (before in NUMBER_KINDS and after in NUMBER_KINDS)
