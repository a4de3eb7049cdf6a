# A large `put_array` succeeded and stored nothing, if its rank was taken for dead just before the commit

Rank: 1. Status: fixed. Tests: `cases.arrays.rejected_writer_loses_new_array`, `recipes.LargeArray.AWriterThatIsTakenForDeadAtItsFirstCommitBeginsAgain`.

**Found by** a model testing the core, with a firewall that rejected the rank's connections for some seconds. A checkpoint's large part was lost in the same way.

**Cause.** The void upload of a rank that is taken for dead was unlisted, though such a rank may come back. Its commit then landed. The writer took the missing entry for an `erase_prefix`, erased its head, and reported success.

**Fix.** A void upload stays listed until its writer is known to be gone. A writer that has to erase its own head always begins again.

**Cost.** The entry of a rank that is dead with no proof, about 60 bytes, stays until that rank is restarted and the key is next written as an array.
