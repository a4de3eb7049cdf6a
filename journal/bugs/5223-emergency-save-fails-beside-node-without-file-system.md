# An emergency save was reported as failed if one node had lost the file system

Rank: 2. Status: fixed. Tests: `cases.members.host_without_file_system_or_spare_idles`.

**Found by** the test of [5216](5216-host-without-file-system-idles-ensemble.md), once the save after a failed member had become an emergency save.

**How it showed.** Each try published a whole snapshot, and then failed with "may not outlast a crash of its file system".

**Cause.** The asker writes the files of a primary that cannot. But it then asked every primary to sync its files, and to read its shared blocks back.

**Fix.** The asker remembers which ranges it has written, and does both for those itself.
