# `recover --dead-ranks ""` declared rank 0 dead

Rank: 2. Status: fixed. Tests: `cases.launching.empty_dead_ranks_names_rank_0`, `command.Recover.RefusesWhatWouldDoHarm`.

**Found by** a model that tried to break the fixes of this part.

**How it showed.** A script's empty variable named rank 0, and `010` named rank 8. If that rank was only cut off, the job gave it up.
`--dead ""` named nobody and succeeded.

**Cause.** CLI11 reads an empty word as 0, and takes octal and hexadecimal numbers.

**Fix.** The command reads decimal numbers itself, and refuses a word that names no rank or node.
