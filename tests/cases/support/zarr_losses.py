"""Zarr arrays of one element to a chunk, and a reset that takes some of the chunks."""

from losing import lose_and_reset

CHUNKS = 48
FUNCTIONS = f"""
import zarr

def make(name):
    return zarr.create_array(store.zarr(name), shape=({CHUNKS},), chunks=(1,), dtype="i4")

def existing(store, name):
    return zarr.open_array(store.zarr(name), mode="r")

def element(array, index):
    try:
        return int(array[index])
    except holdfast.Lost:
        return "Lost"

def read(array):
    return [element(array, index) for index in range({CHUNKS})]
"""


def reader(job, process=None):
    """Gives FUNCTIONS to the process, or to a new guest."""
    process = process or job.guest()
    process.must(FUNCTIONS)
    return process


def lose_a_chunk(job, ranks, array, holders=3):
    """Kills holders of a chunk, but not all those of the metadata. Returns a rank that it spares."""
    spared = set(job.holders(f"{array}/zarr.json"))
    lists = (job.holders(f"{array}/c/{index}") for index in range(CHUNKS))
    dead = next(each for each in lists if len(spared & set(each)) < 2)[:holders]
    lose_and_reset(job, ranks, dead)
    return ranks[min(spared - set(dead))]
