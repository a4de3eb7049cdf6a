# Erasing a ledger, checkpoints or a log that is in use

`erase_prefix` erases the versions that its scan saw, so that a late erase cannot take a newer value. But the library writes its own keys when the program does not: a worker announces a ledger's end, a writer lists a step.
So the one key that says what the others are was spared, and the others went (bugs 2525 to 2527).

| Option | Verdict |
|---|---|
| Check for missing parts at each open | It costs a get for each part at every resume, and cannot tell a log's gap from a trim |
| Erase those keys first | They are known only from the scan. One that is made again meanwhile would lose its parts to the rest of the scan |
| Repeat the whole erasure until nothing is left | It never ends beside appends |
| **Erase those keys last, whatever their version, and then what they named** | Chosen |

The rule is in `RecipeRemains`: whatever the erasure may have taken a key of is gone when it ends. What is made after that is whole, as the last step spares newer records and other IDs.

A ledger's pages go only after that, in a second scan, as a reader takes a missing page for an empty one while the header stands (bug 2533).
So do checkpoints' parts, as a snapshot may be taken at any instant (bug 2744).

It costs one get for each ledger, series and log under the prefix, one more scan if there is a ledger or a series, and a scan for each log that was appended to meanwhile.
