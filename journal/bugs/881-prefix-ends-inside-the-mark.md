# `erase_prefix(b"model\0")` erased the checkpoints and the ledger named "model"

Rank: 1. Status: fixed. Tests: `cases.arrays.erase_prefix_with_nul_takes_shorter_name`.

**Found by** a model testing the clients, with a program that parts its keys with NUL.

**Cause.** The library's own keys are a name, a mark that begins with NUL, and more. `erase_prefix` took all that its scan matched, also where the prefix ended inside the mark. The prefix `\0` so took the notes of uploads too.

**Fix.** It leaves out a key whose mark begins before the prefix ends, unless the prefix holds the whole mark.

**Cost.** One more search of each key that is erased. It was not timed.
