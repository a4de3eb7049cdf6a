# `drain` without `--force` leaves a job that the loss of one domain stops

Rank: 3. Status: open. Tests: `cases.leaving.drain_leaves_job_that_one_domain_stops`.

**Found by** a model testing the core on real processes.

**How it shows.** Seven nodes lie in domains of three, two and two. A drain of one node of each small domain exits with 0 and no warning, and `status` says `SAFE`. The domain of three then dies, and no range serves 35 s later (2 of 2 runs). Without the drain the job serves on. No data is lost.

**Promise.** No drain gives up carrying on unaided, unless it is forced.

**Cause.** `View::can_grant` asks for five nodes in three domains, but not for three nodes outside the largest domain.

**To try.** Count those too, unless the job already lacks them.
