# Under PBS, all of a member's processes named the GPUs of its first host

Rank: 3. Status: fixed. Tests: `cases.hosts.member_gets_gpus_of_its_first_host`.

**Found by** a model that compared the launcher with the sources of PBS, Flux and MPICH.

**How it showed.** With a stand-in for PBS's cgroup hook, `CUDA_VISIBLE_DEVICES` had the first host's value on all three.

**Cause.** MPICH's launcher copies its whole environment to every process.

**Fix.** Now [remote processes start as the script's children](../remote-processes-inherit.md). A variable that is a copy of the launcher's host's is replaced by this host's.
