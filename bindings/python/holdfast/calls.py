"""Calls as values, for batches and queues."""

from __future__ import annotations

from typing import Any, NamedTuple, Union

Key = Union[str, bytes]
"""1 to 1,024 bytes. A str stands for its UTF-8."""

Buffer = Any
"""bytes, a NumPy array, or anything else with the buffer protocol."""

# The C API's holdfast_op.
GET, GET_INTO, PUT, PUT_IF, ERASE, ERASE_IF, ADD, WAIT, SETTLE = range(9)
GET_RANGE, GET_RANGE_INTO, WAIT_VERSION = range(9, 12)


class Call(NamedTuple):
    """The arguments of the `Store` method of the same name."""

    op: int
    key: Key
    data: Buffer = None
    number: int = 0
    timeout: float | None = None

    @staticmethod
    def get(key: Key) -> Call:
        return Call(GET, key)

    @staticmethod
    def get_into(key: Key, buffer: Buffer) -> Call:
        return Call(GET_INTO, key, buffer)

    @staticmethod
    def get_range(key: Key, offset: int, size: int | None = None) -> Call:
        return Call(GET_RANGE, key, size, offset)

    @staticmethod
    def get_range_into(key: Key, offset: int, buffer: Buffer) -> Call:
        return Call(GET_RANGE_INTO, key, buffer, offset)

    @staticmethod
    def put(key: Key, value: Buffer) -> Call:
        return Call(PUT, key, value)

    @staticmethod
    def put_if(key: Key, value: Buffer, version: int) -> Call:
        return Call(PUT_IF, key, value, version)

    @staticmethod
    def erase(key: Key) -> Call:
        return Call(ERASE, key)

    @staticmethod
    def erase_if(key: Key, version: int) -> Call:
        return Call(ERASE_IF, key, None, version)

    @staticmethod
    def add(key: Key, amount: int = 1) -> Call:
        return Call(ADD, key, None, amount)

    @staticmethod
    def wait(key: Key, newer_than: int = 0, timeout: float | None = 2.0) -> Call:
        return Call(WAIT, key, None, newer_than, timeout)

    @staticmethod
    def wait_version(key: Key, newer_than: int = 0, timeout: float | None = 2.0) -> Call:
        return Call(WAIT_VERSION, key, None, newer_than, timeout)

    @staticmethod
    def settle(ticket: int) -> Call:
        return Call(SETTLE, b"", None, ticket)
