# If a reset takes the record of some checkpoints, their parts stay in memory for good

Rank: 3. Status: fixed. Tests: `cases.checkpoints.parts_outlive_their_lost_record`, `recipes.SavedModel.PartsThatHaveLostTheirRecordGoThoughTheFirstResumeFails`.

**Found by** a model testing the clients and connectors.

**How it showed.** 24 models had saved 20 parts each when half of the ranges were lost and reset. All resumed, and saved three more steps with `keep=1`. About 140 parts of the first step stayed
(3 of 3 runs; 0 of 2 with no reset). No call reads them, scans leave them out, and erasing the prefix would take the live steps too.

**Cause.** Parts are erased only through the record's list of saves. A resume that finds no record after a reset does not look for parts, as `UploadSweep` does for an array's chunks.

**Fix.** The write that begins the first life after a reset also lists, among the dropped saves, one that stands for all unlisted ones. Whoever erases it scans the name's keys, then reads the record, and erases the saves that it lacks.
If any range is down, the model goes on and its next life scans again.

**Test.** The unit test failed before the fix.

**Cost.** In a job that has had a reset, one scan for each name of checkpoints and each reset.

**Runs.** The case passes 6 of 6 runs side by side, and with `--control`. It showed the fault at 20cf70d3.
