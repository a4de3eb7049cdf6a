# Reading a spreadsheet's export

Lines and comments were cut, and apostrophes paired, before cells were known. So all six valid exports that a model tried were misread or refused, by what stood in other columns.

| Option | Result |
|---|---|
| libcsv, or fast-cpp-csv-parser | Debian has them, and we found neither in conda-forge |
| Read all tables strictly as CSV | Typed tables have comments, `n[1,2]` and single quotes. A comment would become part of a name, and split a chassis |
| **Read a record by RFC 4180 if it fits the header above it, and any other line as before** | Kept. The reader is 30 lines |

Full-width commas and curly quotes are made plain after the split, as a note may contain them.

Only a `#` in the domain's cell, or at the start of a row, is still in doubt. `Rack #A1` is a name if a word such as "rack" comes before the sign, and all such rows have a short label after it.
If cutting at the sign would merge different cells that may be names, as with `Schrank #A1` and `Schrank #A2`, the file is refused. That also refuses `a #old` beside `a #new`, which used to work.

## Unicode

One call of utf8proc replaces a generated table of 983 lines, its generator, and our own decoding of UTF-8 and Hangul. Our part is now the look-alike letters, apostrophes and digits, for which utf8proc gives no value.
Folding only decides which files are refused, so hosts with different versions of Unicode cannot disagree about a domain's name.
