# Zarr calls that wait out an outage hold up all others of their process, even on a snapshot

Rank: 3. Status: fixed. Tests: `cases.zarr.outage_holds_up_zarr_reads_of_snapshot`.

**Found by** a model testing the clients and connectors.

**How it showed.** Four threads each read ten chunks of a paused job. A read of a snapshot's array in that process then had no answer in 10 s (3 of 3 runs; 0 of 2 with two threads). It also shows at 1a94ae0c.
The manual says that a range which is down delays only its own calls.

**Cause.** All Zarr stores of a process share the 32 threads of `daemons.py`, and a call keeps its thread for all of `retry_for`. Each of Zarr's reads makes ten calls at once.

**Fix.** Each call under way has a thread, and those beyond 32 end when they are idle. One read or write of an array works on at most 32 chunks at once, as before.

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.

**Cost.** An outage holds a thread for each waiting call. Beyond 4,096 calls in one process, they queue.
