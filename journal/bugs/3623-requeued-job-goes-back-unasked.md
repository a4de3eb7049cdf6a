# A requeued job went on without acknowledged writes, and exited with 0

Rank: 1. Status: fixed. Tests: `batch.GoingBack.*`, `cases.launching.save_cut_short_goes_back_unasked`, `cases.launching.save_cut_short_starts_empty_unasked`.

**Found by** a model that read each way in which a job resumes, at 3d83c52e. [Bug 2035](2035-slow-save-is-cut-short-by-killwait.md) is one form of it.

**Cause.** After any requeue `launch` took the newest snapshot, or an empty store. It logged the loss only for a snapshot that was not sealed, and so not if a later store had died unsaved.

**Fix.** [It goes back only with consent](../going-back.md), and then logs the loss in each of these forms.
