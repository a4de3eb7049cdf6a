# After two restarts in a row, with survivors that kept their handles, a step was mixed

Rank: 1. Status: partly fixed. Tests: `cases.ensemble.two_restarts_mix_checkpoint`, `cases.ensemble.early_survivor_mixes_two_restarts`.

**Found by** a model that tried to break [the new rule of checkpoints](../checkpoint-lives.md) on real processes. Its script showed the fault on that
code, and passes now.

**Cause.** A survivor's look took no ticket, so if it died before its put nothing showed that its life had existed.

**Fix.** It takes one when it reads its own part back while a newcomer's ticket is silent.

**Cost, limits and options.** **Still open:** a survivor that has read its part before the newcomer looks takes none. A ticket for every look of a
writer would make those that poll disturb the next life. Survivors that open a new handle are safe.
