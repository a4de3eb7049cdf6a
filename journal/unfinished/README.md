# Work that has not landed

Each patch is a series of commits on 40235624, and contains its own journal entry, with its figures and an ordered list of what is left.
None has been through CI or the linters, and nobody but its authors has tried to break it on real processes. Delete a patch when it lands.

```sh
git checkout -b benches main && git am --3way journal/unfinished/benches.patch
```

| Patch and entry | Does | Known to be wrong or missing |
|---|---|---|
| `benches` | A range's holders go on without a late one. A silent node stalled real processes for 39 and 97 ms, against 265 and 231 | Its last commit was never built. Nine simulated tests fail, and slow nodes and overload are worse than on main. `recover`, `status` and evictions do not yet judge a bench rightly. A second reading found two ways to lose data, and their fixes have had no reader |

When one lands, give it a line in the journal's index and the changelog, and measure its new tests. `benches` changes the wire, so see `kWireVersion`.
