# A ditto mark in a topology table was read as a failure domain

Rank: 1. Status: fixed. Tests: `kademlia.TopologyFile.NamesTheLineOfAMistake`.

**Found by** a model that gave `holdfast plan` one table as people and spreadsheets save it, in 27 ways. The others were read rightly or refused.

**How it showed.** Nine hosts in three chassis, with `"` under each chassis's first row, were read as four domains. The fourth had hosts of all three chassis, so copies in "two domains" could share one.
The same went for `ditto`, `same`, `--`, a long dash, `NA` and `(blank)`. No job was run with such a table.

**Cause.** Placeholders were a list of ten exact words.

**Fix.** A name is compared without its punctuation, so one that has nothing else is a placeholder, and the list has the words for "as above". The row is refused, with its line and the cure.

**Cost.** A domain can no longer be called `NA`, `same` or `blank`.
