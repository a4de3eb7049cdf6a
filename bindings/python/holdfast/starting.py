"""Checks a store's options, and starts its native handle."""

from __future__ import annotations

import math
import numbers
import threading
from collections.abc import Mapping
from typing import Any

from . import _native
from .errors import InvalidArgument
from .paths import Path, encoded


def checked_options(
    texts: Mapping[str, Path | None],
    counts: Mapping[str, int | None],
    timeout: float | None = None,
    retry_for: float | None = None,
) -> _native.Options:
    options = _native.Options()
    for name, text in texts.items():
        if text is not None:
            setattr(options, name, encoded(text))
    for name, number in counts.items():
        if number is None:
            continue
        # Below this, a number would mean "not given" to the C API.
        least = 0 if name == "rank" else 1
        if not hasattr(number, "__index__") or not least <= number < 2**31:
            raise InvalidArgument(f"the option {name} is {number!r}; give an int from {least} up")
        setattr(options, name, number)
    if retry_for is not None:
        if not isinstance(retry_for, numbers.Real) or not retry_for >= 0:
            raise InvalidArgument(f"the option retry_for is {retry_for!r}; give 0 or more seconds")
        # To the C API, 0 means "not given".
        options.retry_for = float(retry_for) or -math.inf
    if timeout is not None and (not hasattr(timeout, "__float__") or not float(timeout) > 0):
        raise InvalidArgument(
            f"the option timeout is {timeout!r}; give a number of seconds above 0"
        )
    return options


def start(
    options: _native.Options, timeout: float | None, *, guest: bool, comm: Any = None
) -> _native.Store:
    main_thread = threading.main_thread().ident or 0
    all_gather = None if comm is None else comm.Allgather
    return _native.Store(options, timeout or 0, guest, main_thread, all_gather)


def start_guest(dir: Path | None, timeout: float | None, retry_for: float | None) -> _native.Store:
    return start(checked_options({"dir": dir}, {}, timeout, retry_for), timeout, guest=True)
