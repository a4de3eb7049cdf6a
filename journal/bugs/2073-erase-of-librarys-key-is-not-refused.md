# `erase` accepts the library's own keys, and so damages a log, checkpoint or ledger

Rank: 3. Status: fixed. Tests: `cases.calls.erase_of_librarys_key_is_not_refused`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: holdfast.h: "A key that contains "\\0holdfast1/" is the library's own, and cannot be written." Erases are writes everywhere else in that header. Bug 12's fix left them out on purpose, so that such keys of an older release can still be removed; `erase_prefix` can do that too.
The program has to spell the key out, as scans hide it; docs/snapshot-format.md gives the log's. With
--control it puts these keys instead, which is refused. Needs NumPy.

**Cause** (read): `fault_in_key` (src/api/translate.cpp) checks only puts and adds, and `holdfast_erase_array` (src/api/c_arrays.cpp) does not call `check_name`.

**Fix.** Every write refuses such a key, erases and `erase_array` too.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** A key with the mark that a user stored before bug 12's fix can only be erased by a prefix.
