# A misspelt `HOLDFAST_TOPOLOGY` or `HOLDFAST_RESTORE` was ignored in silence

Rank: 1. Status: fixed. Tests: `cases.launching.misspelt_setting_is_ignored`, `config.Spelling.ANameLikeThatOfAMissingSettingIsRefused`.

**Found by** a model that compared the manual with the brief.

**How it showed.** With `HOLDFAST_RESTOR=saved` the job opened empty. With `HOLDFAST_TOPLOGY` it knew no chassis. Neither is an error until the data is needed.

**Cause.** Settings are looked up by name, so a variable of another name is never seen.

**Fix.** `open` lists the environment, and refuses a name that is within two letters of a setting, begins with one, or abbreviates one, if that setting is not
given (`config/spelling`). It covers the seven settings whose absence can cost data: the topology, the domain, the copies, the restore, and the three for saving.

**Options.**

| Option | Verdict |
|---|---|
| Refuse every unknown `HOLDFAST_*` | Breaks sites whose module files set `HOLDFAST_HOME` or the like, and misses `HOLFAST_RESTORE` |
| Log a warning | Nobody reads the log of a job that runs |
| Near misses of all settings | `HOLDFAST_NODES` and `HOLDFAST_RANKS` are natural names for a script's own variables. A wrong port or timeout shows by itself |

**Test.** The case failed before the fix, and its control passed.

**Cost.** A script's own variable, such as `HOLDFAST_RESTORE_FROM`, now fails `open` in runs that leave `HOLDFAST_RESTORE` unset.

`holdfast launch` makes the check too, since the default series that it gives its ranks hid a misspelt one from them (`cases.series.launch_hides_misspelt_series`).
