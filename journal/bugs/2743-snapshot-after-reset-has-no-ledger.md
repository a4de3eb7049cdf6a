# After a reset, the reader of a snapshot is told that a finished ledger is not there

Rank: 3. Status: open. Tests: `cases.coordination.snapshot_after_reset_has_no_ledger`.

**Found by** a model testing the fixes for erasures and resets.

**How it showed.** The job read every result of 11 ledgers after a reset. In its snapshot, one or two of them were `InvalidArgument` (2 of 2 runs; 0 of 1 if they were opened again first; 0 of 1 at 1a94ae0c). Running their loops again through the old handles did not help.

**Cause.** Read. Open handles carry on by the copies of a lost header, and do not write it again. For a snapshot, `agree_on_shape` throws before it looks for a copy.
