# Under `nohup`, a hang-up still ended `run` and `serve`

Rank: 3. Status: fixed. Tests: `cases.launching.nohup_does_not_protect`.

**Found by** a model testing the operator's tools.

**How it showed.** SIGHUP ended both, and with them an unsaved store.

**Cause.** They block their signals and then take them, and Linux keeps a blocked signal even if it is ignored.

**Fix.** SIGHUP is left alone if the process was started with it ignored. SIGINT is still taken, as a script ignores that for all that it starts in the background.

**Cost.** None.
