# If large packets are dropped between a caller and a primary that share no range, half its blocks fail

Rank: 3. Status: open. Tests: `cases.core.large_cut_to_caller_fails_half_its_blocks`.

A model testing the core showed it in 3 of 3 runs. Nobody is suspended, nothing is logged, and other ranks' calls work.

**Cause, as read.** Only a primary tests paths, and only those to its followers. `Origin::run_due` keeps a block on its direct link until that breaks, and nothing remembers the detour.

**Not tried.** The origin could remember for a while that a target's blocks go by a hop. Suspending one end would not do: a suspended caller still uses that link.
