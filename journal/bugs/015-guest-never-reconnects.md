# After 1 s of rejected connections a guest never reconnected

Rank: 2. Status: fixed. Tests: `cases.guests.guest_never_reconnects_after_reject`.

**Found** by a model checking recorded histories.

**Cause.** A search never dials a contact again once it has refused, and the guest kept the spent search while it had any call.

**Fix.** The guest begins a new search, every 0.2 s, once all have refused. Only the record can end that.

**Test.** The case fails on e3f1ec6 and passes now.
