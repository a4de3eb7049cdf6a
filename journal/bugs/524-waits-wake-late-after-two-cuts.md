# With hops, waits sometimes woke seconds late

Rank: 3. Status: fixed. Tests: `cases.links.waits_wake_late_after_two_cuts`, `sim.Waits.ThoseBehindOneThatIsHeldForLongerWakeAtOnce`, `sim.Waits.ThoseBehindOneThatTakesAnotherWayWakeAtOnce`.

It was a lead, and a model testing the core wrote the script: 16 ranks with four links each hold 2,000 waits each, and two links are cut. In 5 of 32 runs, some woke 3.5 to 6.5 s after their key's put. None was lost or wrong.

**Cause.** A hop passes on one wait, and keeps all that are like it until that one's answer comes by. The primary knew a wait by its origin and number, so a wait that was held again by another way replaced itself there.
The first hop then never got its answer, and the waits behind it woke only at their next check. In a trace, one wait had been refused and had taken a detour, and all the late ones had gone by its old hop.
No fault is needed: a wait whose hold doubles also moves to another group at its hop. A hop made the same mistake when it dropped a second copy of a wait that it had answered.

**Fix.** Both now know a wait by its whole way back (`ReturnPath::way`). Both simulated tests fail on the old code. The script failed in 4 of 12 runs before the fix, and in none of 24 after it.

**A wrong guess.** The first hop of a suspended rank was suspected. The late waits were those of healthy ranks, and the cuts only caused the detours.

**Cost.** A wait that has changed its way or its hold is kept twice at its primary until the old hold is over, and may be answered twice.
