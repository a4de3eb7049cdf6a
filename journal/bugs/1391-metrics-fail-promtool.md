# The Prometheus output failed `promtool`'s check

Rank: 3. Status: fixed. Test: `users.watching`.

**Found by** running `promtool check metrics`, which made 45 complaints.

**Cause.** No metric had a help text, and two were in microseconds. No test had used Prometheus's own parser.

**Fix.** Each has a help text, and times are in seconds. The test also has `promtool` evaluate the alert rules on a real job's output.
