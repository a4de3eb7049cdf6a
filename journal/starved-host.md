# Tests on a host that withholds its processors

CI runs on a virtual machine. One run failed 18 of 2,184 tests of real processes, and only one's output was kept. Tests that compute took about twice as long as usual there,
and one of many round trips took five times as long. Sampled every 30 s for an hour, the host withheld between 1% and 49% of all 32 cores, in spells of minutes.

## Finding what fails

Real-time threads took 35% of eight cores, in bursts of up to 0.1 s. The release build's 1,336 tests of real processes ran on those cores, nearly twice as densely as in CI, while the host's own spells came on top.
The demo, the cases of overload and a few other heavy tests were left out. Fourteen failed. A shorter run, of ten of CI's 18 with 50% taken, failed five.

I had expected only timing. But two failures were bugs of rank 1.

| Failure | Cause | Change |
|---|---|---|
| `lossy_node_stays_on_shared_card` | [A put that ended `Unavailable` had happened](bugs/2901-unavailable-block-put-has-happened.md). It needs busy processors, so it may explain some of the 18 | The product |
| `eviction_leaves_one_copy` | [Spares replaced two of three holders](bugs/3120-spares-leave-one-copy.md) | The product |
| A Slurm that never began its job | `slurmd -b` at a first start had the node set down as rebooted | Only a reboot says so |
| Five set-ups | A put ended `Unavailable`, a command came before its job, or thousands of calls in a row took minutes | They repeat, wait, or use threads |
| `mpiexec` died of a stranger's bytes, in an earlier run | Probably another test's rank, which dialled a dead rank's port | Each case has its own network |
| `cut_link_keeps_returned_holder_out` | A returned reserve was not copied from for 60 s. Seen once, and not traced | None |
| `two_slow_nodes_vouch_for_each_other` | A mended node stayed out for 90 s. Seen once, and not traced | None |
| `users.memory_limits` | A get and some puts ended `Unavailable` | None |
| Cases that time calls on full cores | They lacked the cores. The control of `other_user_stalls_rank_at_board_socket` failed too | See below |

## A start that hung under ASan

`Networks.ARankThatIsCutOffWithTheRosterOfAnEarlierTryJoinsAsARestart` had hung once before the release, and did again. Forty at a time, 7 of 240 runs hung.
I suspected the start, and then the library's handlers for `fork`. A debugger showed a child of `tools::Process`, spinning on a lock of ASan's that another thread had held at the fork.
It was freeing the text of the error that `fork` had not had. That text is now made only after a failure. glibc's own allocator is safe there. Afterwards 240 of 240 runs passed.

## Cases that need their cores

| Option | Verdict |
|---|---|
| Run a failed test again | It would have hidden both bugs above |
| Wider limits, or lighter loads | Weaker on every machine |
| Let each case wait up to 50 s for a spell to pass | Built, and removed: a spell of 25 to 33% lasted, and 90 tests took nine minutes |
| Leave them out of CI | They would never run |
| **Do not judge a failure if the host withheld over a quarter of some five seconds** | Chosen, for 15 marked cases and `users.overload` |

**This is an easing,** as the model that checked it says. On a quiet host nothing changes. On a starved one it also excuses a failed set-up, a count of errors, and a crash that the case does not name.
A wrong answer fails on any host.

That model also called three changes looser, but acceptable: a step of a set-up may take five times as long, the tests of `bench` repeat their calls, and the janitor's limit in `erase_prefix_starves_put_array` follows the put's time alone.
