# Where the boot ID is hidden, no exit of a rank is ever proved

Rank: 3. Status: fixed. Tests: `cases.guests.hidden_boot_id_hides_end_of_killed_job`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** With /proc mounted `subset=pid`, a killed job's guest still got `Unavailable` after 20 s, in 2 of 2 runs. It got `Closed` in 2 of 2 with all of /proc, and in 2 of 2 at 1a94ae0c.

**Cause.** New with the fix of bug 2008. `network_stack` is 0 without the boot ID, and `has_closed` is then never true, for any of its users.

**Fix.** For a contact with no known network stack, a guest goes by the host's name and the free port, as it did. Ranks, which give copies up, do not.

**Cost.** There, a restart of a last copy's rank waits for `recover`.
