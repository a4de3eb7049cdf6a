"""What each write holds. It follows from the write's stamp, so a reader can check every byte."""

import numpy

# Small, large enough to be coded, and in chunks. Equal sizes with other shapes test a stale guess.
SHAPES = [(40, 50), (50, 40), (300, 400), (400, 300), (500, 333), (1100, 1000)]
WORDS = [40, 3000, 70_000, 300_001]
PART_ROWS = [3, 400, 3, 400, 11_000]
TASKS = 70


def words(stamp, count):
    return numpy.arange(count, dtype="i8") + (stamp << 32)


def stamp_of(word):
    return int(word) >> 32


def array(stamp):
    shape = SHAPES[stamp // 2 % len(SHAPES)]
    return words(stamp, shape[0] * shape[1]).reshape(shape, order="CF"[stamp % 2])


def value(stamp):
    return words(stamp, WORDS[stamp % len(WORDS)]).tobytes()


def parts_in(life):
    return [2, 3, 1][life % 3]


def fields(life, step, part):
    stamp = (life * 10_000 + step) * 4 + part
    rows = PART_ROWS[(step + part) % len(PART_ROWS)]
    return {
        "life": life,
        "note": b"n" * (stamp % 7),
        "h": words(stamp, rows * 100).reshape((rows, 100), order="CF"[step % 2]),
        "file": words(stamp, 1000 + step).tobytes(),
    }


def result(writer, index):
    return f"{writer} {index} ".encode().ljust([0, 3000, 400_000][index % 9 // 4], b"r")


def record(name):
    return f"{name} ".encode().ljust([0, 900, 16_384][sum(name.encode()) % 3], b"x")
