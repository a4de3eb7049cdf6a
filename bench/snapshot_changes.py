"""Times a whole save and one with 1% of the blocks changed, beside the disk's own time.

    holdfast run --nodes 16 -- python3 bench/snapshot_changes.py FOLDER MEGABYTES [BLOCK_KIB]

FOLDER must be new, and is removed. Rank 0 saves, and rank 1 makes a small call each millisecond.
"""

import mmap
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import holdfast

NOISE = os.urandom(8 << 20)


def disk_seconds(folder: Path, size: int, files: int, flags: int) -> float:
    """For so many bytes, written and synced as that many files at once."""
    piece = mmap.mmap(-1, 1 << 20)
    piece.write(NOISE[: len(piece)])

    def write(number: int) -> None:
        file = os.open(folder / f"disk-{number}", os.O_WRONLY | os.O_CREAT | flags)
        for _ in range(size // files // len(piece)):
            os.write(file, piece)
        os.fsync(file)
        os.close(file)

    began = time.monotonic()
    with ThreadPoolExecutor(files) as pool:
        list(pool.map(write, range(files)))
    took = time.monotonic() - began
    for file in folder.glob("disk-*"):
        file.unlink()
    return took


def new_bytes(snapshot: Path) -> int:
    return sum(file.stat().st_size for file in snapshot.iterdir() if file.stat().st_nlink == 1)


def make_small_calls(store: holdfast.Store) -> None:
    """Prints the times of the calls in each phase, which the key "phase" names."""
    times: dict[bytes, list[float]] = {}
    number = 0
    while (phase := store["phase"]) != b"end":
        number += 1
        began = time.monotonic()
        store.put(f"small/{number % 500}", b"x" * 100)
        times.setdefault(phase, []).append(1000 * (time.monotonic() - began))
        time.sleep(0.001)
    for phase in (b"calm", b"whole"):
        took = sorted(times[phase])
        median, p99 = took[len(took) // 2], took[len(took) * 99 // 100]
        print(f"puts, {phase.decode()}: median {median:.2f} ms, p99 {p99:.2f} ms, of {len(took)}")


def save(store: holdfast.Store, folder: Path, name: str) -> None:
    store["phase"] = name.encode()
    began = time.monotonic()
    store.snapshot(folder / name).wait()
    took = time.monotonic() - began
    store["phase"] = b"between"
    print(f"{name}: {took:.2f} s, {new_bytes(folder / name) / 1e6:.1f} MB written")


def main() -> None:
    folder, size = Path(sys.argv[1]), int(sys.argv[2]) << 20
    block_bytes = int(sys.argv[3]) << 10 if len(sys.argv) > 3 else len(NOISE)
    blocks = range(size // block_bytes)
    with holdfast.open(retry_for=120) as store:
        for number in blocks[store.rank :: store.size]:
            store.put(f"block/{number}", NOISE[:block_bytes])
        store["phase"] = b"between"
        store.barrier("filled")
        if store.rank == 1:
            make_small_calls(store)
        if store.rank != 0:
            return
        folder.mkdir()
        cached = disk_seconds(folder, size, store.size, 0)
        direct = disk_seconds(folder, size, store.size, os.O_DIRECT)
        print(f"disk: {cached:.2f} s through the cache, {direct:.2f} s past it")
        store["phase"] = b"calm"
        time.sleep(3)
        save(store, folder, "whole")
        for number in blocks[::100]:
            store.put(f"block/{number}", NOISE[:block_bytes][::-1])
        save(store, folder, "changed")
        store["phase"] = b"end"
        shutil.rmtree(folder)


main()
