# `ibid`, `dito`, `undefined` and `not assigned` counted as domains

Rank: 1. Status: fixed. Tests: `kademlia.TopologyFile.RefusesAWordForNoDomainOrForTheOneAbove`, `cases.topology.unknown_word_is_read_as_written`.

**Found by** a model that tested topology tables, as a lead. Hosts of several chassis made one domain, apart from their own, as in [bug 634](634-other-ditto-marks-are-domains.md).

**Cause.** Only a list of words knew a placeholder.

**Fix.** A word for "as above" is now known by its place, in any language: it has no number, and continues the hosts of two numbered domains that are each written once.
A name of nothing but punctuation, in any script, is a placeholder. The list has the four words and their like.

**Cost.** A table such as `n1 c1`, `n2 spare`, `n3 c2`, `n4 spare` is refused until the rows of `spare` are together.

**Proof for the rest.** A word that the list lacks is a name if it stands below just one domain, or below names with no number.
Take a table whose author wrote `unbekannt` for "I do not know". Another site has a rack of that name, and writes the same bytes. A reader sees only the bytes, so it accepts both or refuses both.
That holds for every word, and to refuse every word is to refuse every table. So no list can be complete, and this one gets no more words.

Holdfast reports nothing false of the table that it was given. The case checks that `holdfast plan` counts the word as a domain, and that the job keeps every key when all hosts with that word die.
