# With `retry_for`, some of a busy rank's guests never store their block

Rank: 2. Status: open. Tests: `cases.guests.patient_puts_of_many_guests_starve`.

**Found by** a model testing the system's limits on real processes, at f119590d.

**How it shows.** 140 guests of one rank each put 1 MiB, which together exceeds its room for calls. The link stays full, but over a quarter of them store nothing for over 30 s. By reading, thin ranks take the same path.

**Promise.** The oldest call goes first, and every key is writable within 30 s.

**Cause** (read). A guest's offer of its block lapses after 3.2 s without a pull (`BlockSender::tick`), though its call still waits in `Gateway::review_waiting`. At its turn the fetch fails, and the next try joins the end of the line.

**To try.** One line by age for a rank's threads, guests and thin ranks, in which a repeat keeps its age. See also bugs [5704](5704-puts-of-many-guests-collapse.md) and [5705](5705-repeated-puts-of-many-threads-starve.md).

**Written, and not run:** the patch `oldest-caller-first`. [Its entry](../weak-ranks.md) has the design.
