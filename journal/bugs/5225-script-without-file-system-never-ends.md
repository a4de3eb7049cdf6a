# A script whose host has lost the file system never ends

Rank: 2. Status: open. Tests: `cases.members.script_without_file_system_never_ends`.

**Found by** a model trying the fix of [5216](5216-host-without-file-system-idles-ensemble.md) on the first host.

**How it showed.** Under ssh, another host took over, the first was drained, and the ensemble finished with 0. The script's `launch` printed the same error every second, and did not end. Under a batch system it would keep the nodes until the time limit.

**Cause.** The script learns of the end only from the noticeboard, which it cannot read.

**A fix to try.** None has been tried. The script could end with an error once the board is unreadable and the remote commands of all other hosts have returned. It must not end sooner, as PBS would then kill a job that is still at work.
