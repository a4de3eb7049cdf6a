# `member.f90` could not start again once its count of lives was lost

Rank: 2. Status: fixed. Tests: `cases.checkpoints.member_loses_its_counter`.

**Found by** reading. The case erases the key, as a reset may.

**Cause.** The count began again from 1. A lower number is refused, and the same number joins the old life, whose unfinished step it could complete.

**Fix.** The life's number is that key's version, which rises through an erase or a reset. The manual now says to use one.
