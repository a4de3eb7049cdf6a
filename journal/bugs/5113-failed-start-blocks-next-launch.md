# A launch that failed after starting its agents blocked the job for ten minutes

Rank: 3. Status: fixed. Tests: `cases.hosts.failed_start_blocks_the_next_launch`.

**Found by** a model testing jobs on stand-ins for ssh, PBS and Flux.

**How it showed.** One host was down, so the members did not fit. The error blamed `--spares`, and each later launch said that the job still runs.

**Cause.** Nothing told the agents of the failure, and all hosts had been counted as spares.

**Fix.** A launch that ends without a roster posts one with an exit code. The error names the members.
