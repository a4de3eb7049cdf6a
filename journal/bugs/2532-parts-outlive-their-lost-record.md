# If a reset takes the record of some checkpoints, their parts stay in memory for good

Rank: 3. Status: open. Tests: `cases.checkpoints.parts_outlive_their_lost_record`.

**Found by** a model testing the clients and connectors.

**How it showed.** 24 models had saved 20 parts each when half of the ranges were lost and reset. All resumed, and saved three more steps with `keep=1`. About 140 parts of the first step stayed
(3 of 3 runs; 0 of 2 with no reset). No call reads them, scans leave them out, and erasing the prefix would take the live steps too.

**Cause.** Parts are erased only through the record's list of saves. A resume that finds no record after a reset does not look for parts, as `UploadSweep` does for an array's chunks.
