"""Between NumPy's arrays and the library's. NumPy is imported only when one is used."""

from __future__ import annotations

import operator
import re
from collections.abc import Callable
from functools import lru_cache
from types import SimpleNamespace
from typing import Any, NamedTuple

from .errors import InvalidArgument
from .exact import exact_array
from .tensors import (
    array_to_fill,
    array_type_of,
    is_in_plain_memory,
    is_tensor,
    is_tensor_type,
    label_of,
    labelled,
    tensor_of,
)

Array = Any
Description = tuple[int, str, int, list[int]]  # Address, type, order and shape.
Slices = list[tuple[int, int, int, int]]
Read = Callable[[Slices, Description], "tuple[Description, object] | None"]

ANY_ORDER, C_ORDER, FORTRAN_ORDER = range(3)
RANGE, INDEX, ELLIPSIS = range(3)
LARGEST = 2**63 - 1
LONGEST_TYPE = 15


class Stat(NamedTuple):
    """What a key holds. Plain bytes have no `shape` or `dtype`."""

    size: int
    """In bytes. For an array, those of its elements."""
    version: int
    shape: tuple[int, ...] | None = None
    dtype: Any = None


def stat_of(size: int, version: int, name: str, shape: list[int]) -> Stat:
    return Stat(size, version, tuple(shape), _dtype_of(name)) if name else Stat(size, version)


def dense(values: Array) -> Array:
    """The values in C or Fortran order and the machine's byte order, copied only if need be."""
    array = exact_array(values)
    if array.flags.forc and array.dtype.isnative:
        return array
    # NumPy's own choice, "K", would keep permuted axes as they lie, which is neither order.
    strides = [abs(stride) for stride, extent in zip(array.strides, array.shape) if extent > 1]
    order: Any = "F" if strides == sorted(strides) else "C"
    return array.astype(array.dtype.newbyteorder("="), order=order)


def described(array: Array) -> Description:
    if not array.flags.forc or not array.dtype.isnative:
        raise InvalidArgument("the array must be contiguous, and in the machine's byte order")
    order = C_ORDER if array.flags.c_contiguous else FORTRAN_ORDER
    return array.__array_interface__["data"][0], _type_of(array.dtype), order, list(array.shape)


def read_array(read: Read, index: object, dtype: Any, out: Array | None) -> Array | None:
    """Gives a tensor if `out` is one, or if `dtype` is one of PyTorch's."""
    wanted = array_type_of(dtype) if is_tensor_type(dtype) else dtype
    if is_tensor(out) and not is_in_plain_memory(out):
        raise InvalidArgument("out must be a contiguous tensor in the processor's memory")
    array = _read_array(read, index, wanted, array_to_fill(out) if is_tensor(out) else out)
    if array is None:
        return None
    if out is not None:
        return out
    return tensor_of(array) if is_tensor_type(dtype) else array


def _read_array(read: Read, index: object, dtype: Any, out: Array | None) -> Array | None:
    import numpy

    wanted = "" if dtype is None else _type_of(numpy.dtype(dtype))
    into: Description = (0, wanted, ANY_ORDER, [])
    if out is not None:
        is_fit = isinstance(out, numpy.ndarray) and out.flags.writeable
        if not is_fit or (
            dtype is not None and (out.dtype != dtype or _type_of(out.dtype) != wanted)
        ):
            raise InvalidArgument("out must be a writable, contiguous NumPy array of that dtype")
        into = described(exact_array(out))
    found = read(_slices_of(index), into)
    if found is None or out is not None:
        return found and out
    array = array_at(*found)
    if dtype is None:
        return array
    if found[0][1].startswith("V"):
        return array.view(dtype)
    return array.astype(dtype, copy=False)  # Only the byte order can differ.


def array_at(description: Description, owner: object) -> Array:
    """Over the library's memory, which `owner` keeps."""
    import numpy

    address, name, order, shape = description
    is_c = order == C_ORDER
    interface = {
        "version": 3,
        "data": (address, False),
        "typestr": _dtype_of(name).str,
        "shape": tuple(shape if is_c else reversed(shape)),
    }
    array = numpy.asarray(SimpleNamespace(__array_interface__=interface, owner=owner))
    if name.startswith("V"):
        array = array.view(_dtype_of(name))
    return array if is_c else array.T


def is_bool(value: object) -> bool:
    """Python's, NumPy's or PyTorch's. Each can pass for the int 0 or 1."""
    return isinstance(value, bool) or str(getattr(value, "dtype", "")) in ("bool", "torch.bool")


def whole_number(number: Any, name: str) -> int:
    if hasattr(number, "__index__") and abs(operator.index(number)) <= LARGEST:
        return operator.index(number)
    raise InvalidArgument(f"{name} is {number!r}; give an int of 64 bits")


def _type_of(dtype: Any) -> str:
    if label := label_of(dtype):
        return f"V{dtype.itemsize}[{label}]"
    name = f"{dtype.kind}{dtype.itemsize}{dtype.str[3:] if dtype.kind in 'mM' else ''}"
    if dtype.kind not in "biufcmMSU" or dtype.itemsize == 0 or len(name) > LONGEST_TYPE:
        raise InvalidArgument(f"an array holds numbers, times or strings of one size, not {dtype}")
    return name


@lru_cache
def _dtype_of(name: str) -> Any:
    import numpy

    if text := re.fullmatch(r"U(\d+)", name):
        name = f"U{int(text[1]) // 4}"
    elif re.fullmatch(r"b[248]", name):  # Fortran's wider logicals.
        name = f"i{name[1]}"
    elif raw := re.fullmatch(r"V(\d+)\[(.+)\]", name):
        return labelled(int(raw[1]), raw[2])
    if not re.fullmatch(r"[biufcSUV]\d+|[mM]8(\[\w+\])?", name):
        raise InvalidArgument(f"the array's type is {name!r}, which NumPy does not have")
    return numpy.dtype(name)


def _slices_of(index: object) -> Slices:
    if index is None:
        return []
    return [_slice_of(part) for part in (index if isinstance(index, tuple) else (index,))]


def _slice_of(part: object) -> tuple[int, int, int, int]:
    if part is ...:
        return ELLIPSIS, 0, 0, 0
    if is_bool(part) or getattr(part, "ndim", 0) != 0:
        raise InvalidArgument("a slice is made of ints, ranges and ..., not of masks or lists")
    if not isinstance(part, slice):
        return INDEX, whole_number(part, "an index"), 0, 0
    step = 1 if part.step is None else whole_number(part.step, "a step")
    first, last = (0, LARGEST) if step > 0 else (LARGEST, -LARGEST)
    start = first if part.start is None else whole_number(part.start, "a start")
    stop = last if part.stop is None else whole_number(part.stop, "a stop")
    return RANGE, start, stop, step
