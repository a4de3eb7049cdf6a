# `holdfast status` prints LOST or UNAVAILABLE for coded blocks, and exits with 0

Rank: 1. Status: fixed. Tests: `cases.recovery.status_exits_0_while_blocks_are_lost`, `cases.recovery.tools_overlook_blocks`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** A script that gates on the exit code (`holdfast status && ...`) is told that all is well while every large value of the job is unreadable or gone for good.
Promise: docs/command.md, "It exits with 0 for SAFE or DEGRADED, and with 2 for UNAVAILABLE or LOST".

**Cause** (read): cli/status.cpp, exit_code_of, looks only at ranges.unavailable. The verdict also covers blocks (policy/health_blocks.cpp), which can be out of reach or lost while every range serves. The case pauses seven of sixteen nodes, and then kills them. The control does so to three.

**Fix.** The verdict and the exit code both come from `Safety::state`. A range whose blocks have not been counted is never called safe, by `status`, `drain` or `recover`.

**Test.** Both cases fail at 1a94ae0c, where `top --once`, `--nodes` and `--prometheus` also exit with 0, and pass with the fix.

**Cost.** None known.
