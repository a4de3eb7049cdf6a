# `run` exited with 0 after a resume had lost the writes of a thin rank with a directory of its own

Rank: 1. Status: fixed. Tests: `cases.thin.resume_hides_thin_leaver_of_other_directory`.

**Found by** a model trying a caveat of the manual.

**How it showed.** The ranks met at a rendezvous, and one node had its own `HOLDFAST_DIR`. Its thin rank put a key and left. The job resumed from an older snapshot, lacked the key, and exited with 0.

**Cause.** The rank left its mark ([bug 4522](4522-resume-hides-loss-of-thin-leavers-writes.md)) only in its own directory.

**Fix.** It leaves one in its launcher's directory too, and the launcher looks in both. It exits with 1, as it does for any other thin leaver.

**Test.** The case fails at f119590d, and passes with the fix. Only `run` has been tried.
