# `recover` fails if a link between two survivors is cut

Rank: 2. Status: fixed. Tests: `cases.links.cut_links_fail_recovery`, `sim.Faults/LastingCut.OneEndRecoversTheJobAtItsFirstTry`.

**Found by** a model that listed the messages which use only their direct link, at 1a94ae0c.

**How it showed.** Five of nine ranks are killed, and each survivor is cut from one other. `recover` said that it needed an answer from a node that ran, and advised adding it to `--dead`.

**Cause.** A recovery without a council needs every survivor's vote, and asked for each on the direct link.

**Fix.** Ballots and votes take a [detour](../detours.md). A recovery has 1.6 s, and TCP takes 2 s to give a connection up. So a voter that is asked for the third time has its link checked at once.

**Test.** The case failed at 1a94ae0c, and passed after the fix, with and without `--control`.

**Cost.** Three small probes for each voter that is 120 ms late, and one of 12 KiB if it runs.
