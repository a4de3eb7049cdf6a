# After a reset, the reader of a snapshot is told that a finished ledger is not there

Rank: 3. Status: fixed. Tests: `cases.coordination.snapshot_after_reset_has_no_ledger`.

**Found by** a model testing the fixes for erasures and resets.

**How it showed.** The job read every result of 11 ledgers after a reset. In its snapshot, one or two of them were `InvalidArgument` (2 of 2 runs; 0 of 1 if they were opened again first; 0 of 1 at 1a94ae0c). Running their loops again through the old handles did not help.

**Cause.** Read. Open handles carry on by the copies of a lost header, and do not write it again. For a snapshot, `agree_on_shape` throws before it looks for a copy.

**Fix.** A snapshot's reader also goes by a confirmed copy if the header is missing. An erasure takes the copies before any page, so a ledger that opens so has lost no page to one.

**Runs.** The case passes 6 of 6 runs side by side, and with `--control`. It showed the fault at 20cf70d3.
