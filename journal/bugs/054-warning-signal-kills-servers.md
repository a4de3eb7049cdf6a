# Slurm's warning signal killed every `serve`, and the store with them

Rank: 1. Status: fixed. Tests: `cases.launching.warning_signal_wipes_store`.

**Found by** a model testing the operator's tools.

**How it showed.** `scancel --signal=USR1`, meant for the model, ended all servers with code 138. Bug 53 did the rest.

**Cause.** `serve` blocked only the signals that end it in good order.

**Fix.** `serve`, every process of `launch`, and `holdfast snapshot`, which `launch` runs just when such warnings come, block the user, timer, limit and real-time signals (`block_warning_signals`). Programs that they start get them as before.

**Cost.** SIGQUIT no longer dumps a server's core.
