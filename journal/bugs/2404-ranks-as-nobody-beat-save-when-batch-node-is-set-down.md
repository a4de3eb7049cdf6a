# Ranks that run as `nobody` in a user namespace die unsaved when the batch node is set down

Rank: 2. Status: fixed. Tests: `cases.snapshots.ranks_as_nobody_beat_save_when_batch_node_is_set_down`, `cases.guards.other_user_holds_back_sigterm`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** With a save of 2 s, the next run lacked all acknowledged writes in 2 of 2 runs. It had them in 2 of 2 with the ID 1000, and in 2 of 2 at 1a94ae0c.

**Cause.** New with the fix of bug 2081. `is_own_user` is false of everybody there, so `PresenceWatch::exists` takes the task's hold on SIGTERM for absent. By the code, so it does every other name.

**Fix.** Ranks ask `may_exist`, for which an equal ID is enough: a forged name can only make them wait, or look at the directory sooner. The tasks' signs, which can kill, still need proof.

That ended the loss, which had rank 1. But in such a container another user could keep SIGTERM from ending a rank, as at 1a94ae0c.

**Second fix.** The hold is a `SecretSwitch`, whose key the task gives its ranks in their environment. Each turn of it takes one more name, which only the key foretells, and all are kept. An odd number of them means that the task holds the signal.

| Option | Verdict |
|---|---|
| One secret name | Everybody sees it during a hold, and can take it afterwards |
| Ask for the holder's process ID | A PID namespace hides it |
| A FIFO in the job's directory | That may be on the very node that is down |
| **A chain of secret names** | Chosen, and the only one built. They are datagram sockets, so they have no backlog to fill |

**Test.** The second case showed the fault before, and passes now, also with `--control`. It forges the old name, so `runtime.SecretSwitch.IsNotTurnedByThoseWhoHaveSeenIt` tries the new ones.

**Cost.** Two descriptors in the task for each hold.
