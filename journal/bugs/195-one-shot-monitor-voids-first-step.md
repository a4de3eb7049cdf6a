# A monitor that was a new process at each poll kept a model from ever saving

Rank: 2. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break [the new rule of checkpoints](../checkpoint-lives.md) on real processes. Its script showed the fault on that
code, and passes now.

**Cause.** Each poll left a silent ticket, and two of those look like two lives.

**Fix.** A guest that closes its store withdraws the tickets that no put followed. One that ends in an error leaves instead, and keeps them.

**Cost, limits and options.** Closing such a guest takes two more calls for each name. A monitor that is killed still leaves its ticket.
