# In a full store, `drain` sends its rank away and then never returns

Rank: 2. Status: open. Tests: `cases.memory.drain_of_full_store_never_returns`.

**Found by** a model testing the core under a recorded load.

**How it showed.** Eight nodes were filled until puts ended `Full`, and one was drained. Its rank was released and ended `Closed`, and 4 ranges stayed a copy short.
The command waited for its whole timeout, which is an hour by default, and failed with "the ranks go on handing over". That was so in 3 of 3 runs, and at 1a94ae0c. Both controls, a third full, passed.
The manual says that a drain moves every copy off its nodes, and then returns.

**Cause.** `Learner::give_up_if_over` refuses a copy beyond four fifths of the budget unless the floor needs it. `with_unreplaced` then drops the leaver, as three holders meet the floor.
But `ranges_left` in `cli/drain.cpp` waits for full lists. The drain is neither refused nor finished, and `JobNotes::may_restart` holds back a respawn meanwhile.

**Fix.** Each primary reports whether its range lacks a copy for want of room (`Repair::lacks_room`). Once the drained ranks are gone and only such ranges are left, the command notes the drain as done,
so that a launcher restarts the ranks. It then exits with 1, and says that the nodes can be switched off but that copies are missing.

**Not chosen, by reading.** Keeping the rank until another has room would keep every copy. But the drain would still not return, and a full store could never give a node up.

**Cost.** One more figure in a survey. The job stays `DEGRADED` until it has room.

**Test.** The case passes, also with `--control`. The command took 2.5 s.

**Open** for its remainder, [bug 3502](3502-drain-that-floor-forbids-never-returns.md), which has the test.

**Rank.** It was filed as 3, but the command hangs for an hour.
