# Paced rewrites of coded blocks starved the copies of ranges

Rank: 3. Status: fixed. Tests: the coded seeds of `holdfast sim`.

At a low repair rate, ranges lacked holders after two minutes.

**Cause.** Both spent the same rate, a rewrite by whole blocks and a copy by small pages.

**Fix.** Rewrites have a rate of their own, and wait while a copy uses the other.
