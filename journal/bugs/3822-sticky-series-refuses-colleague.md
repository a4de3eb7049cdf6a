# A shared snapshot directory with the sticky bit refused the next user's job

Rank: 3. Status: fixed. Tests: `cases.series.colleague_cannot_carry_series_on`.

**Found by** a model testing series, at e67960d4. No release had it.

**How it showed.** One user's job had closed well. Another's failed in `open`, and was told to remove a claim that it had no right to remove.

**Cause.** A claim now stays after the last save, and a start failed unless it could rename each one.

**Fix.** Such a claim may stay if it has no record, as after its store's last save. If that store did save again, whichever of the two saved later would be detached ([bug 3820](3820-backup-gives-claim-back.md)).

**Cost.** Each user's last claim stays in such a directory, as that user's snapshots do.
