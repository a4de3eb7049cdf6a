# Opening a ledger writes 17 to 1,025 keys, where one was promised

Rank: 3. Status: open. Tests: `cases.coordination.opening_a_ledger_writes_many_keys`.

**Found by** a model [comparing the manuals](../dropped-promises.md).

**How it showed.** The manual of b9d89b05 says "Opening writes one key, however many tasks there are", and today's that opening costs the same for any number.
The first opening of a ledger of a million tasks wrote 1,025 keys. Later openings write none.

**Cause.** [Copies of the header](../ledger-keys.md): one for each 16 pages, from 16 to 1,024.

**Not fixed.** With one key, a handle cannot tell a reset that took it, after which it must go on, from an erasure and a reset, after which it must stop. That would bring back wrong answers.
If the first claim wrote the copies, all ranks would write them at once, and a ledger with no claim yet would still have one key. Neither was built.
