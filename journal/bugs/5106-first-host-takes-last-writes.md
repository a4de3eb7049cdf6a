# Under PBS or Flux, a job that lost its first host made no emergency save

Rank: 1. Status: fixed. Tests: `cases.hosts.first_node_takes_the_data_along`.

**Found by** a model reading the launcher.

**How it showed.** The successor saved once, unsealed, and the ranks wrote on until the batch system killed them. The case had accepted that, and now demands every write.

**Cause.** Only the script made that save. At 2,000 hosts the agents would also have heard of one only after PBS's `kill_delay`.

**Fix.** The successor ends the job once the first host has been silent for 30 s under PBS, or 12 s under Flux. Agents look every second at any size.

**The limit.** Flux kills a job at once if the first host's broker exits. No process is left then, so no store in memory could do more, and the next run is refused unless it may go back. Above about 600 hosts, four rounds of the takeover alone take longer than those 12 s. No more than eight have been run.
