# A few seconds of a full disk under its output ended `launch`, and the store

Rank: 1. Status: fixed. Tests: `cases.launching.full_disk_kills_launch`.

**Found by** a model testing the operator's tools.

**How it showed.** The job failed, and its store was gone.

**Cause.** `fmt::print` throws if it cannot write, and it did so in the handler that logs a round's error.

**Fix.** `launch`, `run` and `serve` print through `say`, which drops what cannot be written. The launchers also block SIGPIPE and SIGXFSZ.

**Cost.** None is known.
