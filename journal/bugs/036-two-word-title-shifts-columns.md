# A topology header with a two-word title shifted the columns, so one chassis held every copy

Rank: 1. Status: fixed. Tests: `cases.topology.two_word_title_shifts_columns`, `kademlia.TopologyFile.RefusesARowThatMayBeAColumnOff`.

**Found by** a model testing the operator's tools.

**How it showed.** An inventory that was aligned with blanks had the header `Node Name   Chassis   Slot`. The slot became the domain.
`status` said that the job survives any one domain, and the death of one chassis lost a quarter of the keys.

**Cause.** The header was split at every blank, into four titles. A row with more cells than that was refused, but one with fewer was padded.
The same happened with `IP Address` before the domain, with `Chassis Slot` or `Switch Port`, with an empty cell in the chassis column,
and in a tab-separated export with an untitled column.

**Fix.** Which cells a row has is now one file, `config/topology/columns`, with one rule: the readings that fit the header must agree.

| Separator | Readings |
|---|---|
| Commas, semicolons, bars | One, by place |
| Blanks | By count, which must equal the header's; and by alignment, if either line is padded |
| Tabs | By place, as a spreadsheet writes; and without the empty cells, as people align |

A header that has the domains' title twice, as merged cells give, is refused too.

**What was tried.**

- Refusing short rows, the finder's idea, is not enough. With `Debian 12` in a later column the counts agree again, and the row is still a
  column off. Only the alignment shows that.
- Accepting a short row whose cells stand under their titles would have kept optional notes working. But under `Host  Chassis Slot  Rack` the slot
  stands exactly under `Chassis`. Dropped.
- Reading such tables, by taking two blanks for the separator, guesses again: `sinfo` leaves one blank after a column's widest cell. They are refused.

A table with single blanks only, a two-word title and a two-word cell in every row has neither sign. See [224](224-single-blanks-shift-columns.md).

**Tests.** The unit test has 15 tables. With it and the next bug's, 18 expectations failed before the fix. Of 146 generated variants of four sample
tables none is misread, and the 21 that are refused name the cause.

**Cost.** A table between blanks whose rows leave out a last column, such as a note, is now refused. It reads two ways: the missing cell may be the chassis.
The old test had one such row among its accepted forms, and now has `-` there.
