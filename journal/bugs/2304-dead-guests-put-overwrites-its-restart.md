# A dead guest's put takes effect long afterwards, over what its restart has saved

Rank: 1. Status: fixed. Tests: `cases.guests.gateway_repeats_silent_guests_put`, `cases.guests.dead_guests_put_overwrites_its_successors`, `cases.guests.gateway_repeats_dead_guests_put`.

**Found by** a model testing the core's calls through guests.

**How it showed.** A guest crashed in its put of step 2. It was restarted, read step 1, and saved steps 2 to 9 with OK. About 20 s after the crash the key went back to step 2, with no error anywhere.

| The old guest's gateway | Runs | Controls that passed |
|---|---|---|
| Was paused for 20 s | 3 of 3, and once more with no `retry_for` | 2 of 2, with the crash just before the put |
| Was cut off for 20 s, ran on and saw the guest die; the guest had `retry_for` | 3 of 3 | 2 of 2, with no `retry_for` |

Linearizability allows a call that never returned to happen at any time. But the manual says that guests "may start, crash and restart at no risk to the data", and the restart has no ticket to settle.
A restarted rank is safe from this, as ranges refuse the writes of a replaced process.

**Cause.** Nothing ends a guest's writes when it goes. `Gateway::on_call` dates a call from when it reads it, so one that lay in the socket for 20 s is new, though the connection's end lies right behind it.
`Gateway::dismiss` cancels only waits and calls that it has yet to submit, so the origin repeats a dead guest's write for all of its `retry_for`.

**Fix.** A gateway begins or repeats a write only while it knows that the guest is alive. Guests date their writes and echoes by the gateway's clock.
A write that is over 1 s old when it is read is sent back. Repeats stop when the connection ends, or when the guest's newest date is 2 s old. A guest that lives sends the write again, or settles it.
See [the options](../given-up-writers.md).

**Test.** All three cases fail at 1a94ae0c, and passed in 1 of 1 runs each with the fix.

**Cost.** A guest's call carries a date, and a write with `retry_for` takes an entry in a map. That was not timed. A paused guest's write with `retry_for` waits until it wakes.
A write that was under way may still take effect in the 3 s after its guest's death, as any call that has not returned may.

**Since then** a late write waits for its guest's answer, and is not sent back ([2461](2461-queued-writes-are-refused-for-ever.md)). One that has left the gateway is stopped at its range ([2463](2463-dead-guests-block-lands-late.md)).
