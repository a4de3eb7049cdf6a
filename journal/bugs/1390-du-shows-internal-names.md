# `du` printed the library's own key names

Rank: 3. Status: fixed. Test: `users.watching`.

**Found by** a model trying Holdfast as a lab would.

**How it showed.** `holdfast du` listed groups such as `"tasks\x00holdfast1/"`.

**Cause.** Keys were grouped up to their next slash, and the mark before the library's own keys ends in one.

**Fix.** A group is named by what comes before the mark (`base/user_name`).
