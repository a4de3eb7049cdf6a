# In a topology table, a comment with no blank before its `#` and a digit after it, as in `c1#2024 new fan`, makes a domain of its own

Rank: 1. Status: open. Tests: `cases.operator.comment_without_blank_splits_chassis`.

**Found by** a model that tried to break the fix of bug 628.

**Cause.** `refuse_comments` looks only for a blank before the `#`, so that `rack#3` is a name. It was shown with `plan`.

No fix was tried, as there was no time left to test one. The same test could apply with no blank.
