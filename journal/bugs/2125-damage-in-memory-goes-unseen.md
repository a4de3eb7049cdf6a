# A slice returns bytes that were damaged in memory, and a damaged fragment counts as safe

Rank: 1. Status: open. Tests: `cases.memory.range_of_damaged_value_is_ok`.

**Found by** a model reading the journal. Damage in memory is outside the promises. The case shows the slice; the fragment is by reading.

**Cause.** An excerpt gets its checksum where it is cut, and keepers never check their fragments.

**Not tried.** A checksum for each piece of a value, and a scrub of fragments.
