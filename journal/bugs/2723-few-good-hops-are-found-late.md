# If a node's large packets pass only within its domain, its gets fail for over 30 s

Rank: 3. Status: fixed. Tests: `cases.links.few_good_hops_are_found_late`.

**Found by** a model testing the detours round bad links.

**How it showed.** On 40 nodes in 10 domains, 4 and 10 of 80 gets of 40 KB still failed after 35 s, in 2 of 2 runs. With one bad link none did. On 32 nodes with three good links, a mixed load had failures for 47 s, and `status` then said SAFE with all ranks up.

**Cause.** `LinkChecks::hops_to` tried the first hop that passed a small probe, or one by chance, with pauses of up to 8 s. Each link searched alone.

**Fix.** The second try, and every fourth after it, takes a hop that serves another link. If there is none, it takes one in the domain of either end.

**Test.** After the fix all 80 gets worked within 20 s of the launch, in 3 of 3 runs.

**Cost.** Half as many tries are left to chance. A rank's detours tend to share their hops. Gets still fail while the hops are being found.
