# Work that has not landed

Each patch but the first is a series of commits on 40235624, and contains its own journal entry, with its figures and an ordered list of what is left.
None has been through CI or the linters, and nobody but its authors has tried to break it on real processes. Delete a patch when it lands.

```sh
git checkout -b thin-ranks main && git am --3way journal/unfinished/thin-ranks.patch
```

| Patch and entry | Does | Known to be wrong or missing |
|---|---|---|
| `store-without-rank-0` (no entry; apply it to main, first) | Mends the remainders of bugs 4160, 4174 and 3943, which are of rank 1 | 330 of 331 tests of starts, restarts and series pass. In the form `orphan` of `run_misses_wrapped_store_without_report`, the ranks hang after rank 0 has died, which they do not without the patch. Leaving out its change of `startup.cpp` did not help. The case may now kill rank 0 sooner, by `on_record_lost`; that was not checked |
| `thin-ranks` | `HOLDFAST_STORERS`. A node of 128 has 752 sockets | The simulator, `launch`, MPI and the rendezvous lack them. `run` may exit with 0 if a thin rank is killed after the close. Idle, a node takes 3.6% of a core |
| `cheaper-blocks` | Fewer messages for each fragment, and parity in one pass | Its last commit was never built, and it has shown no gain on real processes, which were timed on a crowded machine |
| `launch-without-slurm` | `launch --via pbs`, `flux` or `ssh` | Only stand-ins for the three have run it. Two of its nine cases fail, and most tests of Slurm have not run on it |

When one lands, give it a line in the journal's index and the changelog, and measure its new tests. `thin-ranks` changes the wire, so see `kWireVersion`.
