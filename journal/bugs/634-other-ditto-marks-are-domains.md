# `as above`, `do.`, `idem`, `TBA` and typeset ditto marks counted as a domain

Rank: 1. Status: fixed. Tests: the refusals in `tests/kademlia/topology_test.cpp`.

**Found by** a model that tried to break the fix of bug 492.

**Cause.** The list of placeholders lacked them, so hosts of several chassis made one domain, apart from their own.

**Fix.** They are on it. No list can have every word that means the same.
