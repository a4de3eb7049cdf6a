"""Stands in for `holdfast`, and runs the same command on a job small enough for a test."""

import os
import sys

from jobs import HOLDFAST

SHAPE = {"--nodes": "12", "--ranks-per-node": "1", "--nodes-per-domain": "2"}
ALWAYS = {
    "chaos": {**SHAPE, "--ledger": "50", "--blocks": "1MiB", "--largest-block": "128KiB"},
    "sim": {**SHAPE, "--block-megabytes": "1", "--ledger-entries": "10"},
    "bench": {"--ranks": "3", "--keys": "100", "--seconds": "0.3"},
}
IF_GIVEN = {"--nodes-here": SHAPE["--nodes"], "--rate": "47", "--sample": "10", "--seconds": "20"}
FAULT_GAP = 1.5


def shrink(command, words):
    words = [part for word in words for part in word.split("=", word.startswith("--"))]
    sizes = {option: size for option, size in IF_GIVEN.items() if option in words}
    sizes |= ALWAYS[command]
    faults = [index + 1 for index, word in enumerate(words) if word.endswith("-fault")]
    for turn, index in enumerate(faults, 1):
        # Each is undone, as a job waits 30 s for a silent rank before it closes.
        words[index] = f"{words[index].split('@')[0]}@{turn * FAULT_GAP}+0.5"
    if command == "chaos":
        sizes["--seconds"] = str((len(faults) + 1) * FAULT_GAP)
    for option, size in sizes.items():
        if option in words:
            words[words.index(option) + 1] = size
        else:
            words += [option, size]
    return words


if __name__ == "__main__":
    command, *words = sys.argv[1:]
    if command in ("chaos", "bench") or "--scale" in words:
        words = shrink(command, words)
    os.execv(HOLDFAST, [HOLDFAST, command, *words])
