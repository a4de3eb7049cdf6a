# C++: after a `break`, the next loop over a log's or a ledger's `RecordStream` gives the last record again

Rank: 1. Status: fixed. Tests: `cases.coordination.cpp_stream_repeats_record_after_break`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: log.h (every reader sees the same records, in one order) and docs/api.md (one contract in all languages). Python's `follow` and `results`, and C++'s `Cursor`, go on with the next item after a `break`. log_handle.h promises to carry on "where the last one stopped" after an Error, and is silent on `break`.
With --control each stream is read by one loop. Needs g++.

**Cause** (read): `RecordStream::Iterator` (include/holdfast/log_handle.h) moves on only in `operator++`, which a `break` skips. `Cursor` (handles.h) has `is_first_seen_` for this.

**Fix.** The stream notes that a record has been handed out, as `Cursor` does.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** None.
