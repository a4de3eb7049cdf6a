# The erasure codec

Blocks are cut into k data rows and m parity rows, of which any k give the block back. `src/base/erasure` does this with multiplication kernels of its own, which this page calls the stand-in. They replaced ISA-L's in every build once a program's `gf_mul` had spoilt parity ([symbols](symbols.md)).

## The matrix

| Option | Result |
|---|---|
| ISA-L's `gf_gen_rs_matrix` | With 16+9, 389 of 100,000 random sets of rows could not be decoded |
| `gf_gen_cauchy1_matrix`, inverted for each read | Every set decodes, but the caller has a failure to handle that no test can reach |
| **The same code, by Lagrange's formula** | One formula gives any row from any k others, so encoding and decoding are one class. A test compares its parity with the Cauchy matrix's |

A row depends on the value, k and its number, and not on m. Rows are padded with zeros to whole cache lines, so a rebuilt row has the same bytes as the first.
Data rows are slices of the value, so encoding copies only the last. The decoder checks the whole value's checksum, which also catches rows of two writes.
Both work 256 KiB at a time, as 64 MiB at once would hold the event loop for about 20 ms.

## Static linking

Neither Debian nor conda-forge ships `libisal.a`, which the design had not foreseen, and `cc -static` is a documented way to use Holdfast.

| Option | Verdict |
|---|---|
| Static programs link the shared ISA-L | `-static` stops working |
| Static programs keep whole copies | A job may mix static and dynamic programs, and every rank must decode |
| Copy ISA-L's sources | Needs nasm, and adds a library to maintain |
| **Write the four functions that we call** | 130 lines, used only by the static library. The codec's tests run on both |

## Speed

One core of a busy EPYC virtual machine, 16+9, one value of 8 MiB coded repeatedly, checksums included. GB/s of the value, in three runs.

| | Encode | Decode one missing row | Decode nine |
|---|---|---|---|
| ISA-L 2.30 | 3.5 to 4.2 | 8.3 to 8.7 | 3.6 to 4.3 |
| Our stand-in, AVX2 | 2.2 to 2.3 | 8.1 to 9.3 | 1.7 to 2.3 |

With no row missing, a read is a copy and a hash, at 13 GB/s or more. In an earlier trial on uncached values without checksums, ISA-L 2.30 and 2.32.1 encoded at medians of 3.0 and
3.3 GB/s, and decoded nine rows at 1.7 and 2.6. Their parity is identical.
