# A line break, `#` or apostrophe in a table's cell changed its hosts or domains

Rank: 1. Status: fixed. Tests: `kademlia.TopologyFile`.

**Found by** a model testing spreadsheets' exports.

**Cause.** Lines and comments were cut before cells were known.

**Fix.** Records that fit their header are read as CSV first. See [csv-tables](../csv-tables.md).

**Test.** It reads 630 combinations of separator, column, title and note.
