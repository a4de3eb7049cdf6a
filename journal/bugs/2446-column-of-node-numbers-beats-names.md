# A column of node numbers is taken for the hosts

Rank: 3. Status: fixed. Tests: `cases.topology.column_of_node_numbers_beats_names`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** `plan` accepts `Node No.,Node Name,Rack`, and every rank then fails with `has no host "n0"`, in 3 of 3 runs and 0 of 3 controls. It passes at 1a94ae0c. The promise: a spreadsheet's export with other columns works.

**Cause.** `find_column` has new endings such as `no.`, and takes the leftmost title with any ending, also before one that ends in `name`.

**Fix.** Titles are ranked by their ending, and not by their place.

**Cost.** None.
