# `get_fields` raised `InvalidArgument` if the step was saved again meanwhile with other fields

Rank: 3. Status: fixed. Test: `cases.checkpoints.get_fields_fails_if_step_is_saved_again`.

**Found by** a model [checking a lab's calls](../lab-calls-checked.md).

**How it shows.** The error names a field that the caller never asked for.

**Cause.** It checked for another save only after it had read all fields.

**Fix.** It also checks after a refusal, and then begins again. Now it [reads the part at once](../ordinary-sizes.md).
