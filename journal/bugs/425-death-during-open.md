# A node that dies during `open` fails the whole start

Rank: 3. Status: open. Tests: `cases.membership.death_during_open_fails_start`.

It was a known limit. No write has been acknowledged yet, so only the start is lost.

[limits-of-membership.md](../limits-of-membership.md#a-node-that-dies-during-open) says which part can be fixed, and how. That has not been built.
