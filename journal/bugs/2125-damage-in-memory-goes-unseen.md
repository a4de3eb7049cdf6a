# A slice returns bytes that were damaged in memory, and a damaged fragment counts as safe

Rank: 1. Status: fixed. Tests: `cases.memory.range_of_damaged_value_is_ok`, `cases.memory.damaged_fragment_goes_unseen`.

**Found by** a model reading the journal. Damage in memory is outside the promises. The case shows the slice; the fragment is by reading.

**Cause.** An excerpt gets its checksum where it is cut, and keepers never check their fragments.

**Fix.** A block or a fragment of over 128 KiB gets a checksum for each 8 KiB when it is stored. Whoever cuts an excerpt checks the pieces that it takes from, or all of a smaller value.
A primary then answers `Unavailable`, as a whole get ends. A keeper gives no excerpt, so the block is gathered with parity.
Keepers also scrub their fragments, at 10 MiB a second, and renounce a damaged one. The primary rewrites a block that this leaves unsafe.

| Option | Verdict |
|---|---|
| Check the whole value for each excerpt | A read of 8 bytes would hash up to 64 MiB |
| Sum the pieces at the first excerpt | A batch of small reads could make a rank hash all its data in one turn |
| **Sum them when the value is stored** | Chosen. Only this one was built |

**Test.** Both cases fail without the fix, and pass with it, also with `--control`.

**Cost.** Each holder and keeper hashes a block once more, on the path of its put. An excerpt hashes each 8 KiB that it touches, so one with a short stride hashes all that it spans. The sums take 0.05% of a block, outside the budget. None of this was timed.
