"""The kernel's count of how long a thread has waited for a processor."""

from __future__ import annotations

import ctypes
import os

# Calls through this keep the interpreter's lock, so that reading the count adds no wait for it.
_LIBC = ctypes.PyDLL(None)


def starved_seconds() -> float:
    """For the calling thread, since it began."""
    file = _LIBC.open(b"/proc/thread-self/schedstat", os.O_RDONLY | os.O_CLOEXEC)
    text = ctypes.create_string_buffer(80)
    _LIBC.read(file, text, ctypes.c_size_t(len(text) - 1))
    _LIBC.close(file)
    return int(text.value.split()[1]) / 1e9
