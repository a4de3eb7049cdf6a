# Where holders have little room, one writer on a slow link keeps all blocks of its size out of a range

Rank: 3. Status: open. Tests: `cases.overload.one_slow_writer_shuts_fuller_range`.

**Found by** a model testing the core, from reading `BlockRoom`.

**How it showed.** One of eight nodes could send 4 or 10 Mbit/s, and overwrote a block of 12 or 24 MiB with `retry_for`. A healthy rank's puts of another such block in that range ended `Unavailable` for 12 to 36 s on end,
also after the slow node was suspended. That was so in 1 of 4 runs of this case, and in about a third of 20 with other sizes and speeds. In the others it ended within 13 s, probably as the slow put took a detour.
With 512 MiB or more a rank, no control showed it (14 runs). A slow link is to delay only its own calls.

**Cause.** Read, not proved. `Primary::block_limit` falls below one such block as room shrinks, so the range has one place. `BlockRoom::recall_if_needed` recalls a place only if two blocks are overdue.
