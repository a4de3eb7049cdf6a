# `get_file` replaced a link whose file did not exist, and applied the umask to a file that did

Rank: 3. Status: fixed. Test: `cases.checkpoints.get_file_drops_link_and_mode`.

**Found by** a model [checking a lab's calls](../lab-calls-checked.md).

**How it shows.** `restart.nc` links to a node's own disk. On a new node the link becomes a plain file. A file of mode 664 comes back as 644.

**Cause.** Links were followed only if `stat` succeeded. The old mode was passed to `open`, which applies the umask.

**Fix.** Links are followed one by one, and the draft gets the old mode by `fchmod`.
