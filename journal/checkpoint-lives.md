# How checkpoints tell a restart

Supersedes the checkpoints of [ensemble-calls.md](ensemble-calls.md), which guessed from who was down and from a count of guests. The guess
failed both ways: bugs [80](bugs/080-rollback-mixes-checkpoint.md) to [84](bugs/084-suspension-taken-for-restart.md),
[88](bugs/088-members-resume-apart.md) and [93](bugs/093-monitor-makes-endless-restarts.md).

Four things are wanted: no mixed step, `Conflict` for a replaced writer, pollers that disturb nobody, and one step for all processes of a restart.
No rule can give all four to the calls that existed ([below](#what-no-rule-can-do)). So the recipe has changed.

## The rule

**The record names one life, and only handles of that life may put. `resume` with a higher number replaces the life, drops the steps that are not
whole and fixes the step to go on from, in one conditional write.**

A step becomes whole only by a later conditional write of the same record, which finds its save still there. Each save of a step has keys of its own, so a put
that is under way cannot change a whole step. All four wishes follow from the order of writes to that one key. Numbers count within a job.

| Other ways to say it | Fault |
|---|---|
| A handle names its parts, and a life begins once all parts are claimed | Needs no number, but the claim of a life that died before its last claim joins the next life's |
| Any text names the life | A late process of an old life would end the new one, unless all old names are kept |
| The library hands out the number | Two calls, and the program must still tell its other processes |
| **A rising number** | Kept. A program that gives a number twice is refused at the first part that both starts put |

## Where a life comes from

Asking users for a rising number moved the hard part to them: `member.f90` needed a counter key, a barrier and a broadcast, and got that wrong once. Each usual launcher now has a call.

| Call | The life | Why it is sound |
|---|---|---|
| `resume_alone` | A random ID | Nobody else learns it. It keeps the last number as a floor. Taking the next number would let a `resume` with that number join it |
| `resume_mpi` | The same, made by process 0 between two all-gathers | Only that call's processes learn it. The exchanges also carry errors, so none waits for a process that has failed |
| `resume_member` | `HOLDFAST_LIFE`, from the attempt, the `srun` and the member | `HOLDFAST_RESTARTS` repeats after an outage of Slurm's controller. A clock would not do, as the member's launcher moves between nodes |
| `resume_all` | The first rank begins it, and all meet at a barrier named by its ID | A rank joins only before the barrier opens, and returns only after. So no rank's second call pairs with another's first |

`resume_all` ends the old life before it waits, because a refused put is how survivors hear of a restarted rank. It leaves one small key for each life.
"Wait until all parts have called" was rejected: guests of two starts could fill that between them.

A step of one part cannot mix, so such a model still needs no call. Its first put begins a life. At first any `latest` let a replaced handle begin again. A search of 40,000 orders then
found a replaced writer that only polled, and overwrote its successor's step. So the handle must also have been refused, or have read a step. `resume_alone` leaves no such doubt.

## What was deleted: inferred lives

Up to b9d89b05 a model could start with `latest` and a barrier. That mode held 9 of the 14 open bugs of rank 1, and six lesser ones, and [cannot be made right](#what-no-rule-can-do).
It took about 1,500 lines and 54 cases. Its programs are now refused at their first put, with a message that names the calls above. One writer of several parts must change too,
as its first put looks just like that of one among several. The rest of this page describes that mode as it was.

Its lives were inferred. A life is a set of handles that each look (call `latest`), wait for each other, and
put. Each look takes a numbered ticket, but for a writer's, which is only noted. A ticket that no writer holds is silent.

**A step becomes whole only if what is known leaves no room for two lives among its writers. Where it does, the one that looked earlier is replaced.**

| Known | Why it shows two lives |
|---|---|
| Two handles put the same part | A life has one writer for each |
| One looked after another had put, and a ticket is silent, or that other is dead, or of the same process | A life's looks all come before its puts |
| Two handles are missing, one that looked before a writer and one after an earlier writer | Each of two lives has a handle that is not among the writers. It is a silent ticket, or a writer that looked again |
| A writer looked and then put, and a ticket is silent whose process holds a handle or has read, or a writer is dead too | It may be a survivor that has resumed |
| A writer is dead, and a ticket is silent | Its successor may have been given the step before |
| Two resumed from different saves | They do not compute the same model time |

Ranks that went from their looks to the same barrier of the store are one life. A guest is dead if its gateway is, or has lost it before it closed its
store. Two doubts can end by another process's next call: a monitor frees its handle, or a writer goes on. A put waits up to a second for that, and is then
refused. Safety does not rest on that time.

**Who is told** is a rule of its own, and changes no verdict. A replaced writer hears at its next put, which may never come. So a put that discards a part which may be of its own life is refused too. A life's
puts follow all its looks, so that is a part whose writer joined after this handle's look, or put it after that look and after one of its own ([bug 680](bugs/680-last-step-dropped-in-silence.md)).
Where an older life's put or another survivor's discards a part, the tickets before that part are outdated ([688](bugs/688-woken-writer-drops-a-step.md)).

### What no rule can do

A rule sees only calls, deaths and closes. In each row they are the same in both histories, so one of the two is judged wrongly.

| A restart | The same calls | Decided |
|---|---|---|
| `a0`, `a1` look, and hang. `b0`, `b1` look. `a1` and `b0` put | `a1` and `b0` write for a model whose other processes only look | As a restart. Bug [196](bugs/196-guests-that-only-look.md) is the price |
| `b` looks. Survivor `s` looks, and puts. `a`, which `b` replaces, lives | `b` is a monitor, and `s` polls | As a restart, unless `b` has freed its handle. Bug [194](bugs/194-read-back-restarts-model.md) is the price |
| `b0` looks. Living old writers complete a step. `b1` looks | `b0` polls, and `b1` reads the final result | `b1` gets the new step, as the old one would be a wrong answer to a reader. If both put, they get `Conflict`. Bug [88](bugs/088-members-resume-apart.md) |
| `a` looks, and puts part 0 of two. `b` replaces it, and puts part 1 first. `a` lives | `a` and `b` are one life | As one life. If `b` looks before `a` puts, these are the calls of every healthy model of two processes. **Mixes:** bug [189](bugs/189-first-step-in-another-order.md) |
| `r0` puts. Both look again, and go back to a copy in memory. `r1` puts | Writers that poll, as the test of bug 84 does | As polling, or no such model could ever save. **Mixes:** bug [191](bugs/191-rollback-with-halo-mixes.md) |
| The same, but both read all parts, and `r0` had not looked before its put | Writers that plot at times of their own | As neither: `r1` gets `Conflict`. Bug [451](bugs/451-plotting-writers-lose-a-step.md) is the price |
| Going back to memory, with a second restart in a life's first step, in a model whose writers have polled before | The first step after one restart of such a model | As polling, unless the survivor has read its part, or the newcomer looked after its put. Always so once a poller has been refused for it ([442](bugs/442-polling-model-never-saves.md)) |
| In each of two lives one guest looks, reads nothing and closes its store. The others live | Two monitors that run once | As monitors, or each start would lose its first step ([195](bugs/195-one-shot-monitor-voids-first-step.md)) |

A process takes two tickets without a put and then no more, so that a monitor cannot undo every start. A standby that has polled is therefore seen only
once it reads a part, and only by a survivor that has read its own ([420](bugs/420-standby-mixes-step.md)). Unseen until it puts is a process that looks through one handle, reads nothing, frees it, and opens the next only after its fellows have put.

| Other rules for these models | Fault |
|---|---|
| Any look after a life's first put is a restart | Without a barrier, slow starters replace each other and no step is ever whole |
| A writer's look discards its unfinished parts | Writers that poll never save |
| Only the newest `parts` tickets may write | One poller pushes a writer out |
| A look fences the old writers | A poller stops the model |
| Hold a doubtful step back until its writers have put the next | A last or only step would never be whole, with no error |
| Refuse every put that would have completed a step and does not | Refuses the ordinary restart after a kill in a life's first step |
| Give a first look the step that an earlier silent look got | A reader can get an old step for good |
| Do not doubt ranks while no rank has failed | Mixed steps: bug [192](bugs/192-calm-ranks-mix-two-lives.md) |
| A survivor takes a ticket when it reads its part | Missed those that read early or not at all, and made a read-back look like a restart |
| A gateway erases a key when its guest goes | Leaves keys behind when both die. Asking the gateway keeps no state |

The inferred rule did not become simpler. Each attempt at a shorter one either mixed a step or stopped a program that works.

### The check

`recipes.CheckpointLives` plays every order of two lives on the real recipe, and then random orders of three, whose puts are interrupted, fail and are
killed between plain calls. Named lives must keep all four wishes with or without a barrier, with kept or new handles, any reads, any order of parts, and writers that poll.
Unnamed lives must never mix in any of those that the table above does not rule out, and with a barrier a step whose puts all succeed must be saved. Each random test was once run on 120,000 orders. The wider check found
these mixes in the rule as first mended: a survivor that puts another of its parts first; a process that resumes through a second handle; two survivors whose
looks fall between the same tickets; and a survivor of two restarts that reads nothing.

### Cost

A named life's `latest` writes nothing. For unnamed lives of several parts, a guest's put asks its gateway one more question, and a step that is in doubt one for each
writer. A put that follows its writer's look reads the tickets once more. Freeing a handle that has looked and not put writes a key, and so does opening the next. A program that opens a handle for each put, as Tidewater does, makes each a
restart: about six more small calls, and a `Conflict` if two race. None of this was timed.
