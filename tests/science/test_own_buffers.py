"""Classes that define __buffer__. They are tested here, as they need a recent Python."""

import sys

import numpy
import pytest

import holdfast

pytestmark = pytest.mark.skipif(sys.version_info < (3, 12), reason="__buffer__ is new in 3.12")


class Made:
    def __init__(self, make):
        self.make = make

    def __buffer__(self, flags):
        return memoryview(self.make())


def test_a_mask_behind_one_is_refused(rank):
    for put in rank.put, rank.put_array:
        with pytest.raises(holdfast.InvalidArgument, match="mask"):
            put("key", Made(lambda: numpy.ma.masked_equal([1, 2], 2)))


def test_each_keeps_what_it_put_in_a_shared_buffer(rank):
    shared = numpy.zeros(1, "u1")
    rank.put_many({key: Made(lambda: numpy.add(shared, 1, out=shared)) for key in "ab"})
    assert (rank["a"], rank["b"]) == (b"\1", b"\2")
