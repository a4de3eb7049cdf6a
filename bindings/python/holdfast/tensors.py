"""Between PyTorch's tensors and NumPy's arrays. This never imports PyTorch itself.

An element that NumPy has no type for, such as a bfloat16, is raw bytes whose dtype carries a label.
"""

from __future__ import annotations

import sys
from typing import Any

from .errors import InvalidArgument

LABEL = "holdfast"  # The key in a dtype's metadata.
# A stored type has at most 15 characters, so the longer names are cut.
LABELS = {
    "bfloat16": "bfloat16",
    "complex32": "complex32",
    "float8_e4m3fn": "f8_e4m3fn",
    "float8_e4m3fnuz": "f8_e4m3fnuz",
    "float8_e5m2": "f8_e5m2",
    "float8_e5m2fnuz": "f8_e5m2fnuz",
    "float8_e8m0fnu": "f8_e8m0fnu",
}
NAMES = {label: name for name, label in LABELS.items()}


def labelled(size: int, label: str) -> Any:
    import numpy

    make: Any = numpy.dtype  # Older stubs lack `metadata`.
    return make(f"V{size}", metadata={LABEL: label})


def label_of(dtype: Any) -> str | None:
    """Also for the types of ml_dtypes, which have PyTorch's names."""
    if dtype.kind == "V" and dtype.metadata:
        label: str | None = dtype.metadata.get(LABEL)
        return label
    return LABELS.get(dtype.type.__name__)


def is_tensor(value: object) -> bool:
    return isinstance(value, getattr(sys.modules.get("torch"), "Tensor", ()))


def is_tensor_type(dtype: object) -> bool:
    return isinstance(dtype, getattr(sys.modules.get("torch"), "dtype", ()))


def is_in_plain_memory(tensor: Any) -> bool:
    """Whether array_of shares its memory, and gives it in C order."""
    is_dense = tensor.device.type == "cpu" and tensor.layout == sys.modules["torch"].strided
    return bool(is_dense and tensor.is_contiguous() and not (tensor.is_conj() or tensor.is_neg()))


def array_of(tensor: Any) -> Any:
    """Copies only a tensor that is on another device, or whose sign is still to be applied."""
    torch = sys.modules["torch"]
    label = LABELS.get(str(tensor.dtype).partition(".")[2])
    try:
        plain = tensor.detach().cpu().resolve_conj().resolve_neg()
        if label is None:
            return plain.numpy()
        size = plain.element_size()
        return plain.view(getattr(torch, f"int{8 * size}")).numpy().view(labelled(size, label))
    except (TypeError, RuntimeError) as error:
        raise InvalidArgument(f"the tensor is no dense array of values: {error}") from None


def array_to_fill(tensor: Any) -> Any:
    """Autograd is told, or a backward pass would silently use the new values."""
    array = array_of(tensor)
    sys.modules["torch"].autograd.graph.increment_version(tensor)
    return array


def array_type_of(dtype: Any) -> Any:
    try:
        return array_of(sys.modules["torch"].empty(0, dtype=dtype, device="cpu")).dtype
    except InvalidArgument:
        raise InvalidArgument(f"no array has the type {dtype}") from None


def tensor_of(array: Any) -> Any:
    """Shares the array's memory."""
    torch = sys.modules["torch"]
    label = label_of(array.dtype)
    if label in NAMES:
        return torch.from_numpy(array.view(f"i{array.itemsize}")).view(getattr(torch, NAMES[label]))
    return torch.from_numpy(array)
