# A program that has a function of its own named `gf_mul` stores blocks that one crash destroys

Rank: 1. Status: fixed. Tests: `cases.coding.programs_own_gf_mul_spoils_parity`, `cases.languages.programs_functions_replace_the_librarys`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** The program is linked with -lholdfast in the usual way. Its `gf_mul` multiplies in the field of AES, and has nothing to do with the store. Its puts are acknowledged, its gets work and `status` says SAFE. But the parity is wrong, so once one node has died its blocks cannot be read, and `status` still says SAFE.
Promise: docs/guarantees.md, docs/concepts.md and CHANGELOG.md (any 10 of 10+6 suffice). No page reserves these names, and the static library keeps them to itself (docs/install.md).
With --control the program's function is named `aes_mul`.

**Cause** (shown by nm -D, and by the control): RowProduct in src/base/erasure.cpp takes its factors from ISA-L's `gf_mul` and `gf_inv`, which libholdfast.so leaves undefined and without a version. The linker so exports the program's function, and the loader prefers it to ISA-L's. Nothing checks the field or the parity.

**Fix.** Every build computes parity with the code that the static library already had, under C++ names that are hidden ([symbols](../symbols.md)). The case and its control exit with 0.

**Cost.** Encoding and rebuilding take up to twice the processor time ([codec](../codec.md#speed)), and far more on x86 without AVX2, which was not measured.
