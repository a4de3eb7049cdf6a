# Names that a program could replace

The loader binds an undefined name without a version to the program's own function first. At 1a94ae0c `libholdfast.so` had four such names of ISA-L, twenty of yaml-cpp and some of Abseil.
A program's `gf_mul` so spoilt all parity.

| Option | Verdict |
|---|---|
| Write only `gf_mul` and `gf_inv` ourselves | Leaves `ec_encode_data` and `ec_init_tables` |
| `dlopen` ISA-L, and `dlsym` on its handle | Its calls of itself are safe only if its packager linked it with `-Bsymbolic`, as Debian did |
| `dlmopen` | A second C library in somebody else's process, and glibc has only 16 namespaces. Not built |
| Check the parity of a known value in `open` | Refuses a sound program |
| **The static library's kernels in every build** | One code path instead of two, and one dependency less. Encodes at 2.2 GB/s where ISA-L had 3.5 to 4.2 ([codec](codec.md#speed)) |

ISA-L stays in the tests, as the reference for the parity.

| Library | In `libholdfast.so` on Debian | On conda-forge |
|---|---|---|
| xxHash, fmt | Compiled in, hidden | The same |
| LibYAML, which replaced yaml-cpp | From its archive, hidden | The same |
| libsodium, utf8proc | From their archives, hidden | Shared: [bug 2123](bugs/2123-conda-build-has-replaceable-names.md) |
| Abseil | Shared, but each name has the release in it | The same |
| The C and C++ runtimes | Names that the standards reserve | The same |

The static library makes all but `holdfast_*` local. Python's module needs only those, Python's and the runtimes'.
