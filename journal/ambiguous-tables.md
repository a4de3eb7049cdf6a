# Refusing a topology table that reads two ways

Three bugs stayed open with the same excuse: "the file is letter for letter a right one". They were [224](bugs/224-single-blanks-shift-columns.md), [647](bugs/647-one-domain-in-two-unicode-spellings.md)
and [760](bugs/760-words-for-no-domain.md). Each can make one chassis count as several, which may then hold every copy of a key.

The excuse is true of all three, but it settles only 760. In the other two, the form of the file shows that it has two readings, and its author can remove one in a minute.
So the rule is: **an ordinary table is read, and one that can be read in two ways is refused with the cause.**

| Option | Result |
|---|---|
| More words in the lists of titles and placeholders | Each earlier fix did that, and the next language or title got through |
| A strict format with a stated count of domains | Prototyped. It deleted 1,089 lines, and refused every table that works today |
| Refuse every wider table that has a single blank between two cells | It refuses what `printf` aligns, where a cell fills its column |
| **In a table of more than two columns, accept a single blank only if each cell of the row is under its title** | Chosen. The list of ten words that end a title is gone |
| Let one letter keep its accent, for racks lettered `A` and `Ä` | Not chosen. `Rack Ä` typed without the dots is the same mistake as `Sud` |
| **Compare names without accents** | Chosen. It only refuses, and never merges. `Й`, and the marks of Japanese and Indian scripts, still make other letters |

Rows with tabs or two blanks may still stand under a header with single blanks, if hosts and domains are its first two titles. No earlier title can then shift them.
Alignment is counted in characters, as bytes put every cell after `Süd` one place off.

The same mistake was in tables with tabs. A short row was split at its blanks until it fitted, so `n1<tab>Slot 1` under `host<tab>slot<tab>chassis` was in chassis `1`. It is refused too.

## What it costs

We saved five sample tables in 180 ways, as spreadsheets, editors and people do, and ran `holdfast plan` on each. The results were the same before and after:
151 gave the sample's plan, 27 were refused, and 2 had a domain's name changed on purpose and gave one more domain.

Two kinds of table that were read are now refused: three or more unaligned columns between single blanks, and two domains whose names differ only in an accent.

## Second reading

A model that had not written the rule saved eight sample tables in 281 ways. `holdfast plan` gave the same verdicts as in release 3d83c52e. The proof of 760 stands.

It also typed 36 tables in the forms of `sinfo`, Cray's tools, `column -t`, `printf`, pandas, R and spreadsheets. No table was read differently. Ten that the release read are now refused, each with the cause:

- Seven have a single blank between cells that do not stand under their titles. Among them are `sinfo -o` with three plain fields, a `printf` whose host name overflows its column, and R's `write.table` with two columns of numbers.
- One has rows with tabs under a header with single blanks, and its domains in the third column.
- Two look aligned, with single blanks, but have Chinese titles or a decomposed accent, which are not one character wide.

They stay refused, as the rule says. A second blank or commas mend each.
