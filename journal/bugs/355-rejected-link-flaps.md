# A node that was suspended for a link that rejects connections kept returning across it

Rank: 3. Status: fixed. Tests: `cases.links.rejected_link_flaps`.

A model testing the core saw it return four times in 25 s, and stall calls for 1.2 s each time.

**Cause.** A returning rank excuses a partner that refuses connections, as that one is probably dead. It also excused the other end of its cut.

**Fix.** That end is excused only on a witness's word, or once the view has it down.
