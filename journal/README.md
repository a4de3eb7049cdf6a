# The journal

Each entry records one decision: the problem, the options that were tried, their figures, and the wrong guesses. Entries are not
brought up to date, so their figures and paths are those of their day. The [manual](../README.md#manual) describes the product as it is.

[bugs/](bugs/README.md) has one file for each bug, and [leads](leads.md) what has yet to be followed up. [unfinished/](unfinished/README.md) has work that has not landed.

The last column names the entries that supersede a part of one. Read those first.

## Placement and routing

| Entry | Subject | Superseded in part by |
|---|---|---|
| [placement](placement.md) | IDs by hardware, replica sets, and the odds of loss | [few-neighbours](few-neighbours.md): IDs in jobs of over 512 nodes |
| [routing](routing.md) | Digits from the link budget, spares and refills | [few-neighbours](few-neighbours.md): the preferred contact |
| [few-neighbours](few-neighbours.md) | A node talks to few nodes | |
| [hops-or-direct](hops-or-direct.md) | Two hops on lasting links, or direct links | |
| [hot-keys](hot-keys.md) | Merged reads | [moving-blocks](moving-blocks.md): the tree for blocks |
| [topology](topology.md) | Reading failure domains from files | |
| [csv-tables](csv-tables.md) | Reading a spreadsheet's export, and comparing names | |
| [ambiguous-tables](ambiguous-tables.md) | Refusing a topology table that reads two ways | |
| [node-names](node-names.md) | Machines with one name | [restarts-in-numbers](restarts-in-numbers.md): containers |
| [versions-of-an-era](versions-of-an-era.md) | Versions after a restore or a forced recovery | |

## Replication and storage

| Entry | Subject | Superseded in part by |
|---|---|---|
| [replication](replication.md) | One log a range, on all holders | [repair-under-load](repair-under-load.md): how a copy is made |
| [reads](reads.md) | Confirmed, leased or quorum reads | |
| [walk](walk.md) | Small gets visit the holders' nodes, whose ranks share memory | |
| [wake-ups](wake-ups.md) | Where the packets and wake-ups of a light load go, and which were waste | [slow-stays](slow-stays.md): when its rules apply |
| [slow-stays](slow-stays.md) | Why those rules slowed busy callers, and the one test that tells them apart | |
| [routine-surveys](routine-surveys.md) | What a rank sends at each rate, and why a healthy job now surveys less | |
| [guests-blocks](guests-blocks.md) | A guest pulls a block while its gateway does, from that one's memory | |
| [repair-under-load](repair-under-load.md) | Repair outranks load | [serve-first](serve-first.md): no range waits for its copy |
| [serve-first](serve-first.md) | New members take writes before they have the rows | |
| [benches](benches.md) | A range goes on without a late holder | [bench-model](bench-model.md): the rules. [bench-safety](bench-safety.md): the judges of safety, the odds, the seeds and real records |
| [calls-beside-a-fill](calls-beside-a-fill.md) | Only a flood yields to repair, and a late block does not give way to others' delay | |
| [busy-processors](busy-processors.md) | Blocks take turns on a busy node, and rest while small calls are slow | |
| [codec](codec.md) | Reed-Solomon by one formula on ISA-L, and a stand-in for static programs | |
| [coding](coding.md) | A small head in the log, and fragments that the caller or the primary scatters and gathers | |
| [crews](crews.md) | Fragments live on fixed crews of the closest ranks, in a code chosen for the odds | |
| [keepers-leave](keepers-leave.md) | A keeper asks the primaries whether their blocks can spare it | |
| [repair](repair.md) | When blocks are rewritten, sending only missing rows, and one budget for background work | |
| [fills-checked](fills-checked.md) | Fills, checked from outside | |
| [large-values](large-values.md) | Fan-out or a chain | [moving-blocks](moving-blocks.md) |
| [moving-blocks](moving-blocks.md) | One way to move a block, and readers that pull from each other | [fast-blocks](fast-blocks.md): the order of blocks |
| [fast-blocks](fast-blocks.md) | Sending without a copy, and small calls beside blocks | |
| [data-path-limits](data-path-limits.md) | What the data path cannot promise, and why | |
| [bursts](bursts.md) | A repeated block or array goes on from what arrived, and pulls are spread over senders | |
| [uploads](uploads.md) | A block's transfer outlasts its call, and each node has one line | |
| [cheaper-blocks](cheaper-blocks.md) | What a block costs in packets, and what each cut gains | |
| [crowded-crews](crowded-crews.md) | A range of a large job takes blocks from two nodes at once | |
| [room-for-blocks](room-for-blocks.md) | Only the primary makes a block wait for memory | |
| [storage](storage.md) | Rows, large values and frames | |
| [listings](listings.md) | An index of keys at each primary | |
| [default-budget](default-budget.md) | How ranks share the memory limits that they are under | |
| [fragmentation](fragmentation.md) | Gaps between stored values | |
| [refused-memory](refused-memory.md) | Memory that the system refuses | [one-way-out](one-way-out.md): `new` handlers. [standing-still](standing-still.md): it never gives up |
| [standing-still](standing-still.md) | A rank without memory keeps its copies, and its callers get errors | |
| [snapshots](snapshots.md) | Files and restoring | [one-instant](one-instant.md): saving |
| [one-instant](one-instant.md) | A snapshot as one instant | |
| [shared-snapshots](shared-snapshots.md) | Snapshots that write what changed, their index, and a prefix's snapshot | [saves-trust-no-name](saves-trust-no-name.md): which snapshot is shared |
| [saves-trust-no-name](saves-trust-no-name.md) | A save links and removes only what it has checked to be its own | |
| [lanes-for-saves](lanes-for-saves.md) | The job's own save waits for no other | |
| [cut-through-failovers](cut-through-failovers.md) | Taking a snapshot's cut while primaries change | |
| [symbols](symbols.md) | Names that a program could replace | |
| [identity-by-likeness](identity-by-likeness.md) | Knowing a repeat without trusting a hash | |

## Failures

| Entry | Subject | Superseded in part by |
|---|---|---|
| [membership](membership.md) | One agreed view | [one-proposer](one-proposer.md): rotating seats, and the pace of views |
| [one-proposer](one-proposer.md) | One proposer, few views, and one copy of each for a node | |
| [detector](detector.md) | Heartbeats and witnesses | [slow-or-silent](slow-or-silent.md): patience. [bad-paths](bad-paths.md): cut links and returns |
| [slow-or-silent](slow-or-silent.md) | Telling a slow node from a silent one, and the brake on suspensions | [heard-by-nobody](heard-by-nobody.md): the brake |
| [heard-by-nobody](heard-by-nobody.md) | Starved machines without a job-wide brake, and where a silent chassis's stall goes | |
| [bad-paths](bad-paths.md) | Cut links, half-broken nodes, and return on proof | [slow-nodes](slow-nodes.md): rates |
| [slow-nodes](slow-nodes.md) | Telling a slow node from a busy one | [starved-machines](starved-machines.md): processors |
| [starved-machines](starved-machines.md) | Telling a machine that other programs starve from one that the job fills | |
| [thin-stripes](thin-stripes.md) | Why the whole job lost six blocks, and how long a put waits for slow keepers | [block-levels](block-levels.md): the rule |
| [block-levels](block-levels.md) | One judge of a block, and puts that commit only with their margin | |
| [stolen-time](stolen-time.md) | A virtual machine that its host starves: callers code, and suspending it failed | |
| [lossy-nodes](lossy-nodes.md) | Finding nodes that lose packets, on crowded cores too | |
| [flat-overload](flat-overload.md) | Overload on links of few packets, and the last figures for bursts, slow nodes and overload | |
| [short-freezes](short-freezes.md) | A short freeze starts no repair | |
| [overflow-or-loss](overflow-or-loss.md) | Telling a queue that overflows from a port that loses packets | |
| [congestion](congestion.md) | A failure on a network that is nearly full | [quiet-failures](quiet-failures.md), [slow-or-silent](slow-or-silent.md), [flow-control](flow-control.md) |
| [quiet-failures](quiet-failures.md) | A failure makes the store send less | |
| [link-policy](link-policy.md) | Dials, queues and the renewal of links | [quiet-failures](quiet-failures.md): dials that expire |
| [copies-below-the-floor](copies-below-the-floor.md) | A copy counts by what it holds | |
| [judging-data](judging-data.md) | One judge of ranges and blocks | |
| [proof-of-exit](proof-of-exit.md) | What proves that a rank has exited | |
| [given-up-writers](given-up-writers.md) | Fencing dead guests and replaced members | |

## Load and speed

| Entry | Subject | Superseded in part by |
|---|---|---|
| [overload](overload.md) | The 2 s bound on overloaded processors | [flow-control](flow-control.md) |
| [flow-control](flow-control.md) | A window at the origin | [moving-blocks](moving-blocks.md): blocks. [who-is-refused](who-is-refused.md): the order of calls |
| [admission-rivals](admission-rivals.md) | The designs that lost to that window | [hops-admit](hops-admit.md): the final choice |
| [hops-admit](hops-admit.md) | Admission at hops, and windows by node | |
| [who-is-refused](who-is-refused.md) | Who is refused under overload, and `retry_for` | [certain-refusals](certain-refusals.md): when a call is turned away. [one-triage](one-triage.md): estimators |
| [certain-refusals](certain-refusals.md) | A certain refusal with no round trip, and which values are pulled | |
| [one-triage](one-triage.md) | One rule for turning work away, goodput under overload, and the count of estimators | |
| [callers-under-load](callers-under-load.md) | Calls before the origin sees them | [moving-blocks](moving-blocks.md): guests' windows. [who-is-refused](who-is-refused.md): margins |
| [slack-under-the-bound](slack-under-the-bound.md) | The margin under the 2 s, and leaving without the lock | |
| [io-loop](io-loop.md) | Which thread does the I/O | [small-calls](small-calls.md): when polling rests |
| [spare-cores](spare-cores.md) | The library's threads on cores of their own | |
| [guests-hold-no-view](guests-hold-no-view.md) | What a guest knows of the job | |
| [thin-ranks](thin-ranks.md) | Ranks that store nothing | |
| [thin-ranks-as-full-ranks](thin-ranks-as-full-ranks.md) | A thin rank gets a rank's limits and waits | |
| [packets](packets.md) | Fewer packets and less work for each call | [chain](chain.md): chained rounds. [small-calls](small-calls.md): one leader, `erase_prefix` and the step |
| [small-calls](small-calls.md) | What limits small calls on one machine | |
| [cold-turns](cold-turns.md) | Why a small call is dear on a shared core, and what a profile gains | |
| [chain](chain.md) | Rounds that pass from follower to follower | |
| [benchmark](benchmark.md) | A benchmark that is fair to Valkey | [packets](packets.md): `erase_prefix` |
| [baseline](baseline.md) | The first whole version, to measure against | |
| [places-by-age](places-by-age.md) | Who gets a place for a block | |
| [a-member-has-one-store](a-member-has-one-store.md) | Tying an ensemble's member to the store that it was started for | |
| [stop-waits-for-proof](stop-waits-for-proof.md) | When `serve --stop` may exit with 0 | |
| [bursts-on-busy-processors](bursts-on-busy-processors.md) | Why a burst stored nothing, and what is kept between tries | |
| [detours](detours.md) | One way round a bad link for every message | |
| [erasing-recipes](erasing-recipes.md) | Erasing a ledger, checkpoints or a log that is in use | |
| [ledger-keys](ledger-keys.md) | A ledger's ID in its keys | |
| [ledgers-after-a-reset](ledgers-after-a-reset.md) | Telling a new ledger from a retired one after a reset | |
| [gateway-room](gateway-room.md) | Sharing a gateway's memory among its guests | |
| [memory-account](memory-account.md) | One account of a rank's memory, and when a write is `Full` | |
| [prefix-limits](prefix-limits.md) | Each range keeps its share of a prefix's limit | |
| [leavers-hold-a-small-job](leavers-hold-a-small-job.md) | Leavers that take copies again after a crash | [only-recover-lowers-the-floor](only-recover-lowers-the-floor.md): the save after shrinking |
| [only-recover-lowers-the-floor](only-recover-lowers-the-floor.md) | Leavers that writes need serve on, and a job below its floor refuses writes | |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Calls a second before and after the fixes that follow 1a94ae0c | |
| [paced-returns](paced-returns.md) | A chassis comes back through a full uplink | |
| [return-storms](return-storms.md) | What was left of the storm of a return, and each target for noise and repair | |

## Starting, restarting and ending

| Entry | Subject | Superseded in part by |
|---|---|---|
| [startup](startup.md) | How 16,000 ranks meet | [few-neighbours](few-neighbours.md): gathering |
| [heir-of-rank-0](heir-of-rank-0.md) | How a job starts if rank 0 dies during `open` | |
| [network-choice](network-choice.md) | Choosing the job's network | |
| [one-job](one-job.md) | One job in a directory | |
| [path-is-no-identity](path-is-no-identity.md) | Two jobs in one directory | |
| [claims-are-kept-up](claims-are-kept-up.md) | A running store keeps its claim on its series up | [first-claim-only](first-claim-only.md): all of it |
| [first-claim-only](first-claim-only.md) | A store saves in a series only while its first claim stands | |
| [restarts-and-eras](restarts-and-eras.md) | Restarts, eras and old values | [restarts-in-numbers](restarts-in-numbers.md): a council of two |
| [restarts-in-numbers](restarts-in-numbers.md) | Restarts in numbers, on spares and in containers | [proof-of-loss](proof-of-loss.md): a rendezvous |
| [closing-and-recovery](closing-and-recovery.md) | Ending a job, and rescuing one | [one-way-out](one-way-out.md): the roll call, and refusals |
| [one-way-out](one-way-out.md) | One gate for every ending of a process | [proof-of-loss](proof-of-loss.md): exits on other machines |
| [proof-of-loss](proof-of-loss.md) | A refusal never costs a last copy | [review](review.md): two seats |
| [slurm](slurm.md) | What `srun` does when a node is lost | [launch](launch.md): the script |
| [launch](launch.md) | One step, spares and requeues | |
| [ranks-tell-their-launcher](ranks-tell-their-launcher.md) | How a launcher knows its stores | |
| [sigterm-gate](sigterm-gate.md) | Why the library's handler of SIGTERM stands in front of the program's, and why the tracer stays | |
| [watched-members](watched-members.md) | What counts as a hung member, and several programs in one launch | |
| [launch-without-slurm](launch-without-slurm.md) | One supervisor for all schedulers, and what real PBS and Flux do | |
| [members-own-exit-codes](members-own-exit-codes.md) | Only a member's own processes say how it ended | |
| [one-judge-of-a-node](one-judge-of-a-node.md) | When a failure counts against a member, and how each wait ends | |
| [remote-processes-inherit](remote-processes-inherit.md) | What a process on another host gets from the script | |
| [limits-of-membership](limits-of-membership.md) | Which limits of membership, placement and start-up can be lifted | |
| [waiting-ranks](waiting-ranks.md) | How often ranks look for rank 0 | |
| [one-verdict-for-every-end](one-verdict-for-every-end.md) | One verdict for every end of a store | |
| [series-fence](series-fence.md) | Fencing a series of snapshots | |
| [snapshot-numbers](snapshot-numbers.md) | Snapshot numbers only rise | |
| [who-chooses-the-outset](who-chooses-the-outset.md) | No node's view of the files decides alone what a job restores | |
| [strangers](strangers.md) | Other users of a machine: each socket and file | |

## Calls and tools

| Entry | Subject | Superseded in part by |
|---|---|---|
| [bindings](bindings.md) | One API for four languages | [installing](installing.md) and [fortran-arguments](fortran-arguments.md): Fortran's arguments |
| [strided-values](strided-values.md) | NumPy packs strided values | |
| [ledger-recipe](ledger-recipe.md) | The faults of a ledger that users copied | [ensemble-calls](ensemble-calls.md), wholly |
| [growing-ledger](growing-ledger.md) | A ledger whose tasks add tasks | |
| [ensemble-calls](ensemble-calls.md) | Arrays, checkpoints, the barrier and the ledger | [ensembles-finished](ensembles-finished.md): dead writers' chunks; [checkpoint-lives](checkpoint-lives.md): restarts |
| [ensembles-finished](ensembles-finished.md) | Dead writers' chunks, each call's speed, and a ledger's end | [ledger-watchers](ledger-watchers.md): a ledger's end |
| [checkpoint-lives](checkpoint-lives.md) | How checkpoints name a life, and why none is inferred | |
| [checkpoint-counting](checkpoint-counting.md) | How a step of 16,000 parts becomes whole | |
| [checkpoint-room](checkpoint-room.md) | Keeping room for the oldest unfinished step | |
| [checkpoint-parts](checkpoint-parts.md) | Named fields, files, background puts, and another number of parts | |
| [checkpoint-saves](checkpoint-saves.md) | Which save a put belongs to, and what it says when its life ends | |
| [checkpoint-going-back](checkpoint-going-back.md) | How a model goes back past a bad checkpoint | |
| [zarr](zarr.md) | The store for Zarr, xarray and Dask, and the assimilation example | |
| [zarr-versions](zarr-versions.md) | A Zarr write replaces only the chunks and metadata that it began with | [zarr-objects](zarr-objects.md): metadata |
| [zarr-objects](zarr-objects.md) | A Zarr change is judged by its own object's metadata, and xarray's appends | |
| [pytorch](pytorch.md) | PyTorch's checkpoints and rendezvous | |
| [pytorch-saves](pytorch-saves.md) | A PyTorch save is fixed when its writer is made | |
| [slices](slices.md) | `stat`, byte ranges, and slices that are cut where the bytes are | |
| [ordinary-sizes](ordinary-sizes.md) | Reading many fields, and Zarr chunks of over 64 MiB | |
| [confined-handles](confined-handles.md) | Handles with a prefix, or that only read | |
| [freeing-chunks](freeing-chunks.md) | A guarded put commits a large array, and one sweep frees chunks | |
| [views-and-reads](views-and-reads.md) | Recipes decide on no view that is older than their reads | |
| [ledger-watchers](ledger-watchers.md) | Which idle ranks watch a ledger's last tasks | |
| [followed-log](followed-log.md) | A log that can be followed, and a ledger's results in bulk | |
| [watching-a-job](watching-a-job.md) | Surveys of a large job, and naming slow nodes and hot keys | |
| [failed-tasks](failed-tasks.md) | A task that crashes its owners, and who may try it again | |
| [installing](installing.md) | conda-forge, Spack, the static library, and Fortran's flags | |
| [late-writes](late-writes.md) | Repeated recipes, a write that outlives its range, and a wait that ended early | |
| [tools](tools.md) | One launcher, one load and one director for all tools | |
| [last-snapshot](last-snapshot.md) | Sealing a job for its last snapshot | |
| [series](series.md) | Who may save and remove in a directory of snapshots, and which one a store resumes from | [going-back](going-back.md): consent and tokens |
| [going-back](going-back.md) | When a requeued job may resume, its token, and cron jobs | |
| [slow-saves](slow-saves.md) | A save that advances is kept, and `status` knows how saves fare | |
| [deferred-sigterm](deferred-sigterm.md) | Ranks outlive Slurm's SIGTERM until the job is saved | |
| [sealed-emergency-save](sealed-emergency-save.md) | Why the emergency save seals the store first, and how ranks are kept until it ends | |
| [save-at-every-end](save-at-every-end.md) | Who seals and saves when a job is ended | |
| [stand-ins-for-leavers](stand-ins-for-leavers.md) | Resuming beside a rank that has left | |
| [layout](layout.md) | The folders | |
| [ci](ci.md) | Fitting CI on two cores | [installing](installing.md): stages side by side; [ci-on-eight-cores](ci-on-eight-cores.md): what runs where |
| [ci-on-eight-cores](ci-on-eight-cores.md) | Two tiers, and which tests go where | |
| [folders](folders.md) | Folders that show the layers, and the old paths | |
| [quick-build](quick-build.md) | Compiling in large units | |
| [test-pool](test-pool.md) | Pools of tests, with cores reserved by use | [quick-tiers](quick-tiers.md): the order of the stages |
| [quick-tiers](quick-tiers.md) | Two quick tiers of tests | |
| [scoreboard](scoreboard.md) | Fixed loads by which designs are judged, and the figures of 3d83c52e | |
| [starved-host](starved-host.md) | Tests on a host that withholds its processors | |
| [exact-values](exact-values.md) | What is stored is what was given | |
| [zarr-store-is-its-handle](zarr-store-is-its-handle.md) | A Zarr store is its handle | |

## Evidence

| Entry | Subject | Superseded in part by |
|---|---|---|
| [checker](checker.md) | The history checker | |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of the known bugs cost a plain call | |
| [expected-failures](expected-failures.md) | Open bugs as tests, and checks that excused too much | |
| [manual-disagreements](manual-disagreements.md) | Where two documents said different things, and which was kept | |
| [seeds-0.6.0](seeds-0.6.0.md) | One search for fills, coding and walks together, and what it found | |
| [seeds-that-failed](seeds-that-failed.md) | What a long search found, and why a primary answers even a stale write | |
| [simulator](simulator.md) | The simulator, and the proof that its checks can fail | [simulated-network](simulated-network.md): the network |
| [simulated-network](simulated-network.md) | A simulated network that can have a storm | |
| [fault-runs](fault-runs.md) | Faults on real processes | [repair-under-load](repair-under-load.md): paced copies |
| [scale](scale.md) | The first runs on several machines | [many-machines](many-machines.md) |
| [many-machines](many-machines.md) | The stall on 2,048 to 16,000 real ranks | |
| [full-job](full-job.md) | One command for the whole job, and its runs on real machines | |
| [where-the-time-goes](where-the-time-goes.md) | Each stage of the main job beside its limit, and its tail | |
| [weak-ranks](weak-ranks.md) | A design for weak machines and crowded ranks, whose patches have not run | |
| [weak-machines](weak-machines.md) | Records of who was slow, and three changes that gained nothing | [stolen-time](stolen-time.md) |
| [two-hours](two-hours.md) | Two hours of faults and snapshots on one machine | |
| [at-size](at-size.md) | The coded job at full size, and a whole weather machine: simulated and computed | |
| [starved-calls](starved-calls.md) | Why a repeated call starved beside a slow machine | |
| [measurements](measurements.md) | Two releases on a quiet machine, and the figures that left the manual | |
| [performance-0.7.0](performance-0.7.0.md) | The full tables of release 0.7.0, beside the release before and the first version | |
| [last-checks-0.7.0](last-checks-0.7.0.md) | Seeds, two hours of faults and the other checks of release 0.7.0 | |
| [performance-0.6.0](performance-0.6.0.md) | The full tables of release 0.6.0, beside 0.5.0 and the targets | |
| [faults](faults-0.4.0.md), [performance](performance-0.4.0.md), [overload](overload-0.4.0.md), [scale](scale-0.4.0.md) | The full tables of release 0.4.0, with their methods | |
| [peers](peers.md) | Other systems, run or read about | |
| [release-checks-0.6.0](release-checks-0.6.0.md) | A new user's first steps, earlier releases' programs, and old faults on shared cores | |
| [manual](manual.md) | Rewriting the manual, and where each fact went | |
| [dropped-promises](dropped-promises.md) | Promises that the rewrite dropped or weakened: where each is now, and its test | |
| [promises](promises.md) | The promises, checked from outside | |
| [eased-tests](eased-tests.md) | Fault tests that had been eased, and what became of each | |
| [promises-checked](promises-checked.md) | Coded blocks, walks and fills, checked from outside | |
| [ensemble-calls-under-fire](ensemble-calls-under-fire.md) | Arrays, failed tasks and named lives, checked from outside | |
| [lab-calls-checked](lab-calls-checked.md) | Slices, `erase`, checkpoints' fields, Zarr, the log and confined handles, checked from outside | |
| [mechanisms-checked](mechanisms-checked.md) | Uploads, benches, thin ranks, launchers and shared snapshots, checked from outside | |
| [guests-under-load](guests-under-load.md) | A checked run of guests through leaves, drains, restarts and rejecting cuts | |
| [review](review.md) | Outside readings of the code, and of changed tests; two seats; what a reset forgets | |
| [first-use](first-use.md) | A newcomer's first use | |
| [caveats](caveats.md) | The manual's warnings, each tried as a fault | |
