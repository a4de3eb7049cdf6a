# `scan` prints one text for two different keys, and `status --prometheus` gives them one series twice

Rank: 3. Status: fixed. Tests: `cases.calls.two_keys_are_shown_alike`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** One key has the character U+00A0, a space that does not break, in UTF-8. The other has the single byte 0xA0, as in Latin-1 or a packed number. Both are shown as "a\\xa0". So a script that undoes the escapes reads or erases the wrong key. Prometheus's text format allows each set of labels only once.
Promise: docs/command.md and holdfast.h (`scan` escapes unusual bytes, and lists each key once), and docs/command.md.
With --control the single byte is 0xA1.

**Cause** (read, and borne out by the control): shown in tools/system/shown.h uses fmt's `{:?}`, which writes both a stray byte and an unprintable character below U+0100 as \\xNN.

**Fix.** Such a character is shown as `\u00a0`, so `\xNN` always stands for one byte.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
