"""Pairs of values that differ, and have one 64-bit hash unless the case runs with --control."""

import random

from place import CONTROL


def of_one_xxh3(size, seed=0):
    """XXH3 adds each word to one sum, and the product of its masked halves to another. Where the low
    half equals the mask that product is 0, so two such words of a lane can swap their high halves."""
    first = bytearray(random.Random(seed).randbytes(size))
    first[0:8] = bytes.fromhex("b8fe6c39") + b"left"
    first[64:72] = bytes.fromhex("7c01812c") + b"RITE"
    second = bytearray(first)
    second[4:8], second[68:72] = first[68:72], first[4:8]
    second[100] ^= CONTROL
    return bytes(first), bytes(second)


def of_one_std_hash():
    """libstdc++ mixes each word, XORs it in and multiplies. So two mixed words' top bits cancel."""
    inverse = pow(0xC6A4A7935BD1E995, -1, 1 << 64)
    top = 1 << 63
    word = ((top ^ top >> 47) * inverse % (1 << 64)).to_bytes(8, "little")
    return bytes(24), 2 * word + bytes([CONTROL] * 8)
