# A requeued job is refused though its comment still has its token

Rank: 3. Status: fixed. Tests: `cases.series.changed_note_after_token_fails_requeue`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** A script kept its progress after the token in its Slurm comment. After a requeue, `launch` took its folder for that of another job with the same ID, in 3 of 3 runs and 0 of 3 controls. It passes at 1a94ae0c. The promise: a requeued job resumes, unless the token was erased.

**Cause** (read, not proved by a fix). The fix of bug 624. Each `launch` of the first run notes the whole comment, and `refuse_anothers_folder` demands all of that as a prefix, where only the token counts.

**Fix.** Only the token is compared.

**Test.** The case passes, also with `--control`.
