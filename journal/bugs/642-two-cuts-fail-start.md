# Two cuts of different nodes during `open` fail the start

Rank: 3. Status: fixed. Tests: `cases.startup.two_cuts_that_end_in_open_fail_start`, `cases.startup.two_pauses_in_open_fail_start`, `cases.startup.isolated_nodes_name_another_link_each_try`.

**Found by** a model that tried to break the fix of [bug 495](495-second-fault-in-open.md).

**How it shows.** Two cuts of 11 s follow each other, and each ends just after it has failed a try. The start fails, and the message blames the network. Two pauses do the same. No data is at stake.

**Cause.** Rank 0 gave up after two tries with no rank absent, though different ranks failed them.

**Fix.** Rank 0 gives up only when a fault repeats, between the same two ranks. Each rank of the launch tree reports the fault of its first child that has one, and then its own, where it used to report the earliest.
So a broken network gives the same fault in each try.

**Tried first.** The rule without the order. With 17 nodes that could each reach only rank 0's, the start took 43 s to fail in each of 3 runs. With the order it takes 22 s, as before, and 27 s with 72 ranks, as before.

**It caused** [bug 831](831-restart-in-open-changes-network.md).

**Cost.** A try that a killed rank has failed now lasts until the ranks before it have checked the network, which is up to 10 s if they check that rank.

**Limit.** One link or rank that fails two tries, and is back just after each, still fails the start.
