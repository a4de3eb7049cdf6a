# The suspended end of a link that resets connections returns every 2 s, if it is taken for dead

Rank: 3. Status: fixed. Tests: `sim.Faults/LastingCut.SoItIsInSmallerJobsAndInTwoDomains`.

**Found by** a model that ran the test of a lasting cut on jobs of other shapes, after [detours](../detours.md) were built. It was shown in the simulator only.

**How it showed.** Eight nodes in two domains. One end was suspended, declared dead, back up and suspended again, for as long as the run lasted. Calls failed, and the idle job kept copying.

**Cause.** The view names the other end only while the rank is out for a bad path. Once it was dead, its proof took that end's refusal for a death, and excused it.

**Fix.** A rank that is itself taken for dead excuses a partner only on a witness's word.

**Cost.** Such a rank needs one more round of its proof, 125 ms or more, if a partner is really dead and still up in the view.
