# Packing a Python value that is not in C order

Python's own buffer helpers copy an element at a time, with the GIL held. For 62 MiB that took about a second, before the call's deadline began ([bug 1103](bugs/1103-strided-array-outlasts-2s.md)).

## Options

NumPy's plain copy is enough for most shapes, but not for transpositions whose extents are powers of two: their rows share cache sets. Seconds to pack, and to unpack, in one run:

| Array in Fortran order | One NumPy copy | By tiles |
|---|---|---|
| `int16`, 360 × 180 × 50 × 10 | 0.05, 0.08 | 0.04, 0.05 |
| Bytes, 1440 × 721 × 64 | 0.13, 0.18 | 0.07, 0.06 |
| Bytes, 8192 × 8192 | 0.52, 0.54 | 0.19, 0.19 |
| Bytes, 512 × 512 × 256 | 0.71, 0.73 | 0.21, 0.11 |
| Images in C order, with reversed channels | 0.13, 0.13 | 0.18, 0.19 |

Up to 0.3 s of a conversion counts against a call's deadline, so tiles were chosen. They are cut in C++, through NumPy's methods. In Python code a signal's handler could
raise while a queue's results are being delivered, and lose the rest. Without NumPy, Python's helpers still do the copy.

## Result

Whole calls of about 62 MiB, with three ranks on three cores. The ranges are of three alternating runs.

| Seconds | `put` before | Now | `get_into` before | Now |
|---|---|---|---|---|
| `float32` in Fortran order | 0.38–0.67 | 0.20–0.25 | 0.38–0.65 | 0.11–0.14 |
| `float32` without its halo | 0.22–0.24 | 0.19–0.23 | 0.18–0.34 | 0.08–0.09 |
| `int16` in Fortran order | 0.79–1.24 | 0.19–0.22 | 0.72–1.42 | 0.15–0.17 |
| Bytes in Fortran order | 0.65–0.87 | 0.24–0.27 | 0.95–1.41 | 0.17–0.19 |
| Reversed channels | 0.45–0.71 | 0.18–0.22 | 0.54–0.71 | 0.15–0.20 |
| `int16`, with the other ranks paused | 2.55–2.82 | 1.73–1.75 | | |
