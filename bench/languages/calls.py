"""Rank 0 prints the seconds that COUNT puts, get_intos and gets of SIZE bytes take."""

import sys
from timeit import timeit

import holdfast

size, count = map(int, sys.argv[1:])
with holdfast.open() as store:
    names = {"store": store, "block": bytearray(b"x" * size)}
    if store.rank == 0:
        for call in ("put('block', block)", "get_into('block', block)", "get('block').view"):
            print(timeit(f"store.{call}", number=count, globals=names))
