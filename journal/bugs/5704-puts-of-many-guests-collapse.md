# When a rank's guests put more blocks than it has room for, goodput collapses

Rank: 2. Status: open. Tests: `cases.guests.puts_of_many_guests_collapse`.

**Found by** a model testing the system's limits on real processes, at f119590d.

**How it shows.** 120 guests of one rank each put 1 MiB, without `retry_for`. The job soon stores a small part of what the link carries, and many puts fail for over 30 s. The processors are mostly idle.

**Promise.** A node transfers only what it can finish, oldest first, and every key is writable within 30 s.

**Cause** (read). `Gateway::review_waiting` gives room in order of arrival to any call that is not yet past its deadline. Under a standing queue each gets it with almost no time left, and fails. A repeat joins the end of the line, as only the rank behind the gateway knows its age.

**To try.** As for [bug 5703](5703-patient-puts-of-many-guests-starve.md), and no room for a call that is out of time.

**Written, and not run:** the patch `oldest-caller-first`. [Its entry](../weak-ranks.md) has the design.
