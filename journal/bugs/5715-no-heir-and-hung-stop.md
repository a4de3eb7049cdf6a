# No heir took over from a hung rank 0, and `serve --stop` can hang

Rank: 2. Status: open. Tests: none yet.

**Found by** models testing the start and the operator's tools. These were in [the leads](../leads.md). None is traced, and they are unlikely to share a cause.

| What happened | Seen |
|---|---|
| With rank 0 hung and cut off, no heir took over within 75 s | 1 of 235 runs |
| With three of five servers frozen during the last save, `serve --stop` still waited after 70 s | Once |
| The tools say "no rank answers" of a live job of e3f1ec6, and `serve --stop` then spins | Once |
