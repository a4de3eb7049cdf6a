# Tables with names like `Row 1 Rack #2`, or a rack `DO`, were refused

Rank: 3. Status: fixed. Tests: `cases.topology.plain_table_with_numbered_racks_is_refused`.

**Found by** a model that tried to break the checks for comments and ditto marks, which caused it. The last release read them rightly.

**Cause.** Only a word and a number passed as a name with a `#`, and single quotes did not help. The error offered a blank after the `#` as one of two cures, which merges such racks.

**Fix.** If in every row each `#` follows a word with no number, and the last ends the name, they are names. Either kind of quote helps, and the error says that the blank is only for a comment.
`DO` in capitals is a name. A rack `TB-A` or `above` is still refused, with its line.
