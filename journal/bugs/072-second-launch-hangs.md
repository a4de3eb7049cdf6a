# The second `launch` of a batch script never started

Rank: 2. Status: fixed. Tests: `cases.launching.second_launch_in_script_hangs`.

**Found by** a model testing the operator's tools.

**How it showed.** A script with a spin-up and then the model hung in the second.

**Cause.** Both used one noticeboard. The second wiped it before the first one's tasks had read of their end.

**Fix.** Each step takes the first unused name, and no board is ever wiped. The supervisor ignores the record that was there before it.

**Cost.** None is known.
