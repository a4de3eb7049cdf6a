# `recover` brought an erased key back, without asking for its flag

Rank: 1. Status: fixed. Tests: `cases.recovery.recover_brings_back_erased_key`, `membership.Recover.NeedsTheFlagIfTheDeadMayHaveRunAThinList`.

**Found by** a model following up leads.

**How it showed.** A firewall refused two holders of a key, and no rank had room for a copy. The third holder went on alone and erased the
key. Its domain died, and `recover` made the two old copies current.

**Cause.** `recover` holds that the dead can have changed nothing unless they span the floor. But a thin list is below the floor, and takes
erases.

**Fix.** A primary leaves a note in the job's directory before it asks for a thin list, as a restart does before it joins. `recover` asks
for its flag if the survivors' view does not show how that request ended. The case failed before and passes now.

**What was tried.** First a thin list dropped only holders that were known to be gone. That passed the case, but failed
`NoRoom.KeysAreReadAndErased…`: when all ranks of a machine are killed, nobody can vouch for that, and the keys that the manual promises
were unavailable. Asking for the flag whenever the dead held a copy would ask after every loss of the larger of two domains, and users would
learn to give it.

**Cost.** A list goes thin 0.1 s later, and not while the directory cannot be written, unless its holders are [known to be gone](170-full-directory-keeps-range-down.md).
