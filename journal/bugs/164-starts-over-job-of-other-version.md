# A job started over a running one of an older version, whose record it took for damaged

Rank: 3. Status: fixed. Tests: `bootstrap.OneJob.NoJobStartsOverAWholeRecordOfAnotherVersion`.

**Found by** a model testing the operator's tools, with a build of b7aa303.

**How it showed.** A second store started in the directory, and the live one could no longer be reached.

**Cause.** The record had gained fields under the same heading. One that could not be decoded counted as no job.

**Fix.** A record whose checksum is right is not damaged. If it cannot be decoded, `open` and the tools fail and say why. The record of
e3f1ec6 is still read as before.

**Cost.** A directory that b7aa303 last used needs its `holdfast.job` removed once.
