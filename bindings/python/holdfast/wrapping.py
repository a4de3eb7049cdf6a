"""Replaces functions and methods of Zarr by wrappers of them."""

from __future__ import annotations

import sys
from collections.abc import Callable
from functools import wraps
from typing import Any

Method = Callable[..., Any]
Wrap = Callable[[Method], Method]


def wrap_method(owner: object, name: str, wrap: Wrap) -> None:
    method = getattr(owner, name)
    setattr(owner, name, wraps(method)(wrap(method)))


def wrap_function(function: Method, wrap: Wrap) -> None:
    """In each of Zarr's modules that has imported it, under whatever name."""
    wrapped = wraps(function)(wrap(function))
    for name, module in [*sys.modules.items()]:
        if name.partition(".")[0] == "zarr" and module:
            names = [each for each, value in vars(module).items() if value is function]
            vars(module).update(dict.fromkeys(names, wrapped))
