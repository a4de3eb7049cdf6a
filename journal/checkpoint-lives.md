# How checkpoints tell a restart

Supersedes the checkpoints of [ensemble-calls.md](ensemble-calls.md), which guessed from who was down and from a count of guests. The guess
failed both ways: bugs [80](bugs/080-rollback-mixes-checkpoint.md) to [84](bugs/084-suspension-taken-for-restart.md),
[88](bugs/088-members-resume-apart.md) and [93](bugs/093-monitor-makes-endless-restarts.md).

## The rule

A life is a set of handles that each look (call `latest`), wait for each other, and put. No call names a life. Each look takes a numbered ticket, and
the record lists the present writers with their tickets. A ticket that no writer holds is silent.

**A step becomes whole only if the order of looks and puts leaves no room for two lives among its writers. Where it does, the one that looked earlier is replaced.**

| Order | Why it shows two lives |
|---|---|
| Two handles put the same part | A life has one writer for each |
| One looked after another had put, and a ticket is silent | A life's looks all come before its puts, so the silent one is a fellow of either |
| Two tickets are silent, one before a writer's look and one after an earlier writer's | If the writers are of two lives, each life has a handle that is not among them |
| Two resumed from different saves | They do not compute the same model time |

Once the writers have made a step whole they are known to be one life, and only a put of one of their parts replaces them. Each save of a step has
keys of its own, and a save that loses a writer is renamed, so a put that is still under way cannot change a whole step.

## What no rule can do

Four things were wanted: no mixed step, `Conflict` for a replaced writer, pollers that disturb nobody, and one step for all processes of a restart.
With the calls as they were, these pairs of histories are the same:

| One history | The same calls | Decided |
|---|---|---|
| `a0`, `a1` look, and are replaced. `b0`, `b1` look. `a1` and `b0` put | `a1` and `b0` are one life, and the others poll once each | As a restart. Readers open with `keep=0`. A guest that closes its store withdraws its ticket |
| `b0` looks. An old writer completes a step. `b1` looks | `b0` polls, and `b1` reads the final result | `b1` gets the new step, since the old one would be a wrong answer to a reader. If both then put, they get `Conflict` |
| `a` puts part 0 of two and dies. `b` looks, and puts part 1 first | `b` is a slow starter in a program with no barrier | As a slow starter, which programs rely on, unless `b` has read part 0. So lives must put their parts in the same order. In a model's first step there is nothing to read, and the step is mixed until `b` puts part 0 |
| `r0` puts. Both look again. `r1` puts | Writers that poll `latest` | As polling. To go back with no process replaced, all open new handles, or pass the store's barrier, which the marks on their parts name |

Two assumptions are not about order. Ranks that look and never put are not doubted while the view has not changed, if all looked before the first put.
So ranks that take over from a stuck life in its first cycle, with no rank failing, can still mix with it. And a life that is replaced before its first whole step is taken to own as many silent tickets as it lacked parts. That is exact
with one part for each process. Otherwise it could hide a ticket of a third life that overlaps both.

## Options

| Option | Fault |
|---|---|
| Any look after a life's first put is a restart | Safe with a barrier. Without one, slow starters replace each other and no step is ever whole |
| Only the newest `parts` tickets may write | One poller pushes a writer out |
| A look fences the old writers | A poller stops the model |
| Hold a doubtful step back until its writers have put the next | No `Conflict`, but a last or only step would never be whole, with no error |
| Give a first look the step that an earlier silent look got | Both resume from one step, but a reader can get an old step for good |
| Notice that a writer was paused | Rests on a clock, and misses a writer that was only slow |
| A new call that names the life or the parts | Exact, but no existing program makes it. It remains the way to remove the first table's cases |
| **Tickets, and doubt counts as a restart** | Kept |

## The check

`recipes.CheckpointLives` plays every order of two lives on the real recipe: ranks and guests, one or several parts each, survivors with old or new
handles, and a poller. It then plays random orders of three lives whose puts are interrupted and fail between plain calls. It found six faults
in the rule as first written, of which five were mixed steps:

- A survivor that looks again is its own successor, and leaves no ticket. Its stored parts are now marked when it looks.
- A process that looked twice withdrew its first ticket, and its second came too late to count.
- A replaced survivor had no ticket that could stay silent.
- An ended life's share of silent tickets took one of the next life's. This showed once in 200,000 orders.
- A new life was refused because an abandoned one had resumed from an older step.
- Lives that split the parts differently mix. That is the third row above, and stays.

A model that then tried to break it on real processes found ten more faults: bugs 189 to 198. The check's programs had followed the recipe too closely.

## Cost

Opening reads two keys instead of one. A guest fetches the view when it completes a step of several parts. `latest` adds to a counter, and a guest's fetches the view, at most once a second. A writer's `latest` between
its put and the step's end writes the record. A program that opens a handle for each put, as Tidewater does, makes each a restart: about six more small
calls by the code, and a `Conflict` if two race. None of this was timed.
