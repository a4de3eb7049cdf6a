# Some turns of a rank's loop still grow with the data

Rank: 3. Status: open. Tests: `sim.TurnLength.DoesNotGrowWithTheKeysThatAResetKeeps`, `sim.TurnLength.DoesNotGrowWithARangeThatIsRepaired`.

**Found by** a model reading the code for the cause of [bug 2116](2116-many-new-keys-silence-fillers.md).

| Place | Does in one turn |
|---|---|
| `Replica::keep_only_from` | In a reset, stores again every key that was written during the fill |
| `answer_as_reserve` | Looks at every head of the range |
| `Keeper::list` | Merges the smaller of a range's two sets of names into the larger |
| `Cuts::Cut::forget_read_rows`, `Cuts::drop` | Frees all rows that were overwritten during a snapshot |

The first is the likeliest to show, as it does more for each key than the cause of bug 2116 did. A cursor is not enough there: the range would need a state in which it has no role until its table is sifted.

Tables now count the rows that they find, store, erase or walk over (`storage/row_count.h`), and the tests read that count after each simulated turn. Rows that are only freed, and fragments' names, are not counted.
A reset that keeps 20,000 keys touches 60,000 rows in one turn, so that test is expected to fail. The repair of as many keys passes. None of the four has been shown to silence a real rank.
