# Bugs

One file for each: who found it, how it showed, its cause, the fix and the test. Bugs 1 to 117 were known at e3f1ec6, and the others were found since.
Numbers are not consecutive. All testers were models.

| Rank | Means |
|---|---|
| 1 | Lost data, a wrong answer, or success reported after a failure |
| 2 | A crash, a hang, a lasting outage or a security hole |
| 3 | Another broken promise |

## Open

| Bug | Rank | What went wrong |
|---|---|---|
| [260](260-one-death-costs-last-snapshot.md) | 1 | Once ranks had left, one death cost the job its last snapshot, though others held every key |
| [3765](3765-rolling-loss-takes-coded-blocks.md) | 1 | When five of 16 nodes lose power, one every 3 s, most coded blocks are lost, though whole copies would survive |
| [3900](3900-two-crashes-beside-needed-leaver.md) | 1 | Two crashes cost a job all its data, though the leaver that writes needed had every key |
| [4160](4160-absent-rank-0-makes-restarts-start-empty.md) | 1 | A rank 0 that its heir had started the job without made the restarts start empty |
| [4600](4600-woken-rank-0-launches-on-what-it-knew.md) | 1 | A rank 0 that woke in its start launched an empty store on what it knew before |
| [5116](5116-warning-ends-ranks-unsaved.md) | 1 | Ranks with no handler died of a warning SIGTERM, unsaved |
| [5121](5121-lifted-seal-passes-for-complete.md) | 1 | A snapshot whose seal had been lifted passed for one with every write |
| [5126](5126-run-forgives-leaver-killed-after-close.md) | 1 | `run` exited with 0 for a rank that had left, and was killed after the store had closed |
| [49](049-cut-off-rank-misses-end.md) | 2 | With a rendezvous, a rank that was cut off while the job closed waited until it was killed |
| [114](114-far-above-capacity.md) | 2 | Far above a job's capacity, calls take 3 to 11 s and keys stall for over 40 s |
| [425](425-death-during-open.md) | 2 | A node that died during `open` failed the whole start |
| [523](523-cut-between-followers.md) | 2 | A cut between two followers held up every block, and failed the largest for good |
| [630](630-no-respawn-after-warning.md) | 2 | For five minutes after a warning SIGTERM, `launch --respawn` restarted no rank |
| [844](844-chained-job-is-refused.md) | 2 | Jobs that were chained by `singleton` all failed in `open` while Slurm was still ending the one before |
| [1060](1060-overload-collapses-with-weak-machines.md) | 2 | An overloaded job with two weak machines serves almost nothing, and suspends healthy ranks |
| [1152](1152-requeued-case-timed-out.md) | 2 | A test's requeued job did not end in 90 s |
| [1953](1953-weakest-machine-starves.md) | 2 | The weakest machine's own blocks starved while all ranks read |
| [1956](1956-full-job-stalls-for-seconds.md) | 2 | On 16,000 ranks, small calls stalled for up to 6.7 s, and healthy ranks were suspended |
| [2004](2004-full-job-drops-firewalled-holders.md) | 2 | A range whose other holders are behind a firewall can stay down, if no rank has memory |
| [2014](2014-full-job-ignores-returned-holder.md) | 2 | After two crashes in a job that lacks room, keys stay unavailable though a rank that is up has them |
| [2099](2099-slow-guest-shuts-out-other-guests.md) | 2 | One guest on a slow link makes the block calls of its gateway's other guests fail |
| [2112](2112-burst-beside-repair-starves-blocks.md) | 2 | After 5% of the nodes die, a burst of one block a rank stores next to nothing for over 30 s |
| [2114](2114-weak-node-cannot-put-while-all-read.md) | 2 | While all ranks read blocks at full speed, a slightly weaker node's puts fail for over 30 s |
| [2124](2124-old-kernels-hide-socket-owners.md) | 2 | Where the kernel does not list sockets, another user can hide a launch's local sockets |
| [2131](2131-reserve-without-memory-is-not-read.md) | 2 | A last copy cannot be read or saved while its rank has no memory |
| [2132](2132-no-read-below-the-floor.md) | 2 | A job that is below the floor answers no get, though ranks that run have every key |
| [2133](2133-block-in-tail-keeps-full-range-down.md) | 2 | A large value in a range's tail keeps it down, if no rank has the memory for it |
| [2700](2700-slow-host-shuts-out-other-guests.md) | 2 | Several guests on one slow link make the block calls of their gateway's other guests fail |
| [2721](2721-lossy-link-gets-no-detour.md) | 2 | A link that loses some of its packets is not routed around, and calls keep failing |
| [2724](2724-detour-keeps-its-slow-hop.md) | 2 | A detour keeps a hop whose path has slowed, and puts fail though other hops are fast |
| [2900](2900-drain-of-full-store-never-returns.md) | 2 | In a full store, `drain` sends its rank away and then never returns |
| [2902](2902-failed-keepers-wait-for-each-other.md) | 2 | Ranks that end after an error all wait for good, though the blocks need only one of them |
| [2949](2949-node-without-dials-either-way.md) | 2 | A node that can neither take nor make connections fails calls on its large values, in a `SAFE` job |
| [3326](3326-slow-signal-handler-stops-rank.md) | 2 | A rank serves nobody while a signal handler runs on a thread that was in a wait |
| [3328](3328-slow-page-of-value-stops-rank.md) | 2 | While a small put waits for a page of its value, the whole rank stands still |
| [3466](3466-death-of-deputy-fails-resume.md) | 2 | A job cannot resume if rank 0 cannot read its snapshot, and the rank that it asks instead dies |
| [3502](3502-drain-that-floor-forbids-never-returns.md) | 2 | A drain waits for its whole timeout if the others have no room for the floor's copies |
| [3520](3520-node-without-dials-keeps-values-unreadable.md) | 2 | Values of 60 KB on a node that can neither take nor make connections stay unreadable, in a `SAFE` job |
| [3542](3542-run-ignores-sigterm-after-kill-in-hung-directory.md) | 2 | While the job's directory hangs, `run` passes no signal on once a rank has been killed |
| [4041](4041-leaver-and-floor-wait-for-each-other.md) | 2 | A small, full job refuses writes for good, as a leaver and the floor wait for each other |
| [4191](4191-looping-process-hides-before-the-save.md) | 2 | A member is not restarted if one process loops while another waits, before either has saved the step |
| [4301](4301-writes-wait-for-room-that-is-never-freed.md) | 2 | In a nearly full store, writes wait for good instead of ending `Full` |
| [4302](4302-benches-slow-a-burst-on-busy-processors.md) | 2 | With benches a burst on busy processors is slower, and more of its calls pass 2 s |
| [4523](4523-waiting-thin-ranks-starve-their-storers.md) | 2 | With hundreds of ranks a core, thin ranks that wait keep an overload going |
| [4542](4542-delay-keeps-blocks-unsafe.md) | 2 | A delay that repair has not caused keeps blocks unsafe for many minutes |
| [4620](4620-chain-keeps-to-its-detour.md) | 2 | Large puts failed for good if a cut between two followers had a detour already |
| [5007](5007-critical-repair-keeps-to-no-budget.md) | 2 | Critical rewrites and urgent copies keep to no budget, so their storm could fill the uplinks |
| [5009](5009-returning-chassis-starves-survivors-again.md) | 2 | When a chassis returns to a job with unsafe blocks, the others again lose most of their calls |
| [5220](5220-flux-queue-holds-up-restarts.md) | 2 | Under Flux, a start that waited in the queue held up all later ones for good |
| [5225](5225-script-without-file-system-never-ends.md) | 2 | A script whose host has lost the file system never ends |
| [5700](5700-blocks-queue-at-weak-machine.md) | 2 | Puts of blocks wait for over 30 s at a weak machine that is not suspended |
| [5703](5703-patient-puts-of-many-guests-starve.md) | 2 | With `retry_for`, some of a busy rank's guests never store their block |
| [5704](5704-puts-of-many-guests-collapse.md) | 2 | When a rank's guests put more blocks than it has room for, goodput collapses |
| [5705](5705-repeated-puts-of-many-threads-starve.md) | 2 | When a rank's threads put more blocks than it has room for, some never get a turn |
| [5712](5712-seeds-leave-range-down.md) | 2 | Some seeds leave a range down for 30 s, or waiting for a silent rank |
| [5714](5714-slow-links-keep-mended-node-out.md) | 2 | On very slow links a mended node stays out, and most blocks fail beside two slow domains |
| [5715](5715-no-heir-and-hung-stop.md) | 2 | No heir took over from a hung rank 0, and `serve --stop` can hang |
| [5716](5716-quick-restarts-and-killed-drain.md) | 2 | Quick restarts may prevent all saves, and a killed `drain` may block `--respawn` |
| [22](022-fortran-empty-array.md) | 3 | Fortran refuses some empty arrays, such as `z(1:-1)` |
| [79](079-snapshot-gives-up-or-holds-long.md) | 3 | A job whose primaries kept changing gave a snapshot up after 32 cuts, and a slow job holds writes for over 200 ms |
| [115](115-calls-late-on-a-crowded-core.md) | 3 | On a crowded core, a call can take over 2 s behind another thread's flood |
| [116](116-overload-suspends-or-leaves-unknown.md) | 3 | Overload alone suspends a healthy rank, or leaves over 1% of writes `Unknown`, in about 1 seed in 400 |
| [230](230-fortran-refuses-array-from-intrinsic.md) | 3 | Fortran may refuse an array that `a = cshift(b, 1)` has allocated |
| [241](241-mpi4py-error-exit.md) | 3 | With mpi4py, a rank that calls `sys.exit(1)` counts as closing, not as down |
| [422](422-slow-process-cannot-resume.md) | 3 | `resume` refuses a process of the present life that is `keep` steps behind the others |
| [470](470-member-is-warned-twice.md) | 3 | Where Slurm tracks all of a step's processes, members get its warning signal twice |
| [838](838-dev-stderr-empties-output.md) | 3 | Under `launch`, a rank's `echo > /dev/stderr` emptied its file, and its later lines never reached the job's output |
| [1541](1541-repeated-call-starves-on-a-busy-rank.md) | 3 | On a rank with no processor time left, a repeated call waits for 5 to 7 s |
| [1603](1603-large-coded-puts-miss-their-deadline.md) | 3 | A large put that fitted its deadline in whole copies can miss it when it is coded |
| [1854](1854-coded-endings-crawl-on-slow-links.md) | 3 | On very slow links, a coded job takes about a minute to hand over or close |
| [1855](1855-lossy-node-stays-on-shared-card.md) | 3 | A lossy node can stay in if it shares its network card with healthy ones |
| [1952](1952-first-block-fills-a-slow-path-twice.md) | 3 | A block filled a slow path, which then seemed cut |
| [2103](2103-full-store-refuses-smaller-value.md) | 3 | A full store refuses to replace a block by a smaller value |
| [2117](2117-path-that-slows-under-blocks-stalls-small-calls.md) | 3 | A path that slows while it carries blocks stops the small calls of its ranges for many seconds |
| [2123](2123-conda-build-has-replaceable-names.md) | 3 | In a build with conda-forge's libraries, a program's functions can replace libsodium's and utf8proc's |
| [2211](2211-some-turns-still-grow-with-the-data.md) | 3 | Some turns of a rank's loop still grow with the data |
| [2305](2305-ranges-read-together-move-whole-value.md) | 3 | `get_range` moves the whole value when several ranks read their parts at once |
| [2451](2451-put-repeated-by-new-guest-starts-afresh.md) | 3 | A put that is repeated through a new attachment never goes on from its pieces |
| [2601](2601-put-repeated-by-other-rank-starts-afresh.md) | 3 | A put that is repeated through another rank never goes on from its pieces |
| [2903](2903-full-store-refuses-to-shrink-block.md) | 3 | A full store refuses to replace a block by a value of an eighth of its size |
| [3020](3020-opening-a-ledger-writes-many-keys.md) | 3 | Opening a ledger writes 17 to 1,025 keys, where one was promised |
| [3061](3061-large-gets-wait-after-overload.md) | 3 | Two seconds after an overload, a rank lets large gets out too slowly |
| [3440](3440-slow-keeper-closes-coders-window.md) | 3 | One keeper on a slow link makes a healthy rank's put of a block fail now and then |
| [3922](3922-mended-link-stays-unused-behind-slow-hop.md) | 3 | A mended link stays unused if its hop is no longer quick, and a range then stays out of place |
| [4040](4040-four-tests-pass-by-their-seed.md) | 3 | Four simulated tests of blocks fail with a quarter to half of all seeds |
| [4300](4300-burst-takes-a-third-longer-than-its-links.md) | 3 | A burst on full links takes 1.3 times what they need, or more |
| [4482](4482-array-does-not-fit-a-limit-that-has-room.md) | 3 | An array is refused by a prefix that has room for it |
| [4680](4680-kept-out-node-counts-as-silent.md) | 3 | `launch` replaces a node that runs and answers, as the store keeps it out |
| [5117](5117-run-overlooks-failure-between-stores.md) | 3 | Under `run`, a rank that fails between two stores leaves the others waiting |
| [5118](5118-run-leaves-ranks-under-timeout.md) | 3 | Ctrl-C of `run` misses ranks that a script starts under `timeout` |
| [5413](5413-thin-leaver-is-not-run-again.md) | 3 | After a resume, a thin rank that had ended is not run again |
| [5422](5422-calls-fail-while-all-storers-of-node-pause.md) | 3 | A thin rank's calls fail for seconds when all storers of its node pause |
| [5702](5702-many-calling-threads-suspend-their-node.md) | 3 | A healthy node is suspended as slow, because its program calls from many threads |
| [5707](5707-failure-after-network-blip-noticed-late.md) | 3 | A node that falls silent just after a short outage of the switch is noticed seconds late |
| [5708](5708-lopsided-job-benches-nobody.md) | 3 | In a job whose nodes are mostly in one domain, every small call waits for a late holder |
| [5709](5709-status-call-passes-2-s.md) | 3 | `status()` takes over 3 s while a rank that the job cannot suspend is silent |
| [5710](5710-repair-is-slower.md) | 3 | Repair is slower than in 0.6.0, and the whole job ended with 2,182 ranges short |
| [5711](5711-overdue-calls-in-two-hours-of-faults.md) | 3 | In two hours of faults on crowded cores, six calls passed 2 s and memory grew by 12% |
| [5713](5713-erases-in-full-store-on-few-nodes.md) | 3 | Erases in a full store are acknowledged on under three nodes |
| [5717](5717-drain-leaves-job-that-one-domain-stops.md) | 3 | `drain` without `--force` leaves a job that the loss of one domain stops |

## Fixed

| Bug | Rank | What went wrong |
|---|---|---|
| [1](001-permuted-array.md) | 1 | `put_array` and a checkpoint's `put` scrambled a NumPy array whose axes had been moved |
| [2](002-daemon-thread-at-exit.md) | 1 | A Python daemon thread in `put_many` crashed its rank at a normal end |
| [3](003-floating-point-traps.md) | 1 | Under `-ffpe-trap=underflow`, one death killed most survivors |
| [4](004-no-memory-loses-keys.md) | 1 | Ranks whose program had used up its memory stopped, and acknowledged keys were lost |
| [5](005-const-char-array.md) | 1 | C++ stored 2 bytes of a `const char[4096]` |
| [6](006-fortran-wide-string.md) | 1 | Fortran stored 4 of the 40 bytes of a kind-4 string |
| [7](007-put-plus-plus.md) | 1 | `holdfast put KEY ++` stored standard input |
| [8](008-empty-view.md) | 1 | C++ read an array into an empty vector, said OK and read nothing |
| [9](009-guest-write-closed.md) | 1 | A guest's write ended `Closed`, though it had happened |
| [10](010-gateway-leaves.md) | 1 | When its rank left, a guest got `Closed` from a healthy job |
| [11](011-guest-closed-by-old-record.md) | 1 | After rolling restarts a guest was `Closed` for good, in a healthy job |
| [12](012-marker-in-key.md) | 1 | A scan left out a user's key that contained the library's marker |
| [13](013-list-of-masked-arrays.md) | 1 | A list of masked arrays was stored without its masks |
| [14](014-second-loop-over-cursor.md) | 1 | In C++, a `break` and a second loop over a cursor dropped keys |
| [15](015-guest-never-reconnects.md) | 2 | After 1 s of rejected connections a guest never reconnected |
| [16](016-mpi4py-exit.md) | 2 | With mpi4py, one rank's `sys.exit` deadlocked the job |
| [17](017-signal-handler-behind-batch.md) | 2 | A Python signal handler's call waited behind the batch that it had interrupted |
| [18](018-cancelled-thread.md) | 2 | `pthread_cancel` of a thread in `holdfast_wait` crashed the rank |
| [19](019-ctrl-c-with-retry-for.md) | 2 | Ctrl-C did not end some calls with `retry_for`, and gave `SystemError` in `submit` |
| [20](020-queue-result-late.md) | 3 | A queue's result came up to 2.8 s after its submit |
| [21](021-retry-for-ignored.md) | 3 | `retry_for` was ignored behind an uncollected error, and beyond 131,072 pending calls |
| [23](023-guest-get-after-pause.md) | 3 | A guest that was paused in a large get gave up, with most of `retry_for` left |
| [24](024-erase-prefix-patience.md) | 3 | `erase_prefix` ended with an error at one failover after a long scan with no match |
| [25](025-close-on-frozen-directory.md) | 3 | With `HOLDFAST_DIR` on a frozen file system, `close` outlasted its timeout |
| [26](026-restart-in-place-closes-job.md) | 1 | The restart of the last working rank, on its own node, closed the job |
| [27](027-close-ends-job-under-working-rank.md) | 1 | With one link cut, the job closed under a rank that worked |
| [28](028-stale-roll-ends-live-job.md) | 1 | A rank in `close` that woke from a pause ended a live job, after a rolling restart |
| [29](029-reopened-rendezvous-job-ends.md) | 1 | With a rendezvous, a store that was opened a second time ended when one rank paused |
| [30](030-rendezvous-joins-another-job.md) | 1 | A new job's rank joined an older live job that had another secret, and overwrote its keys |
| [31](031-concurrent-drains.md) | 1 | Drains that started together all passed the check, and closed the job |
| [32](032-drained-last-rank-is-success.md) | 1 | Draining the last working rank closed the job, with its work undone |
| [33](033-recover-cannot-reach-survivor.md) | 1 | After the loss of a large chassis, no tool could reach the survivor that had the data |
| [34](034-recover-declares-live-node-dead.md) | 1 | `recover` declared dead a node that answered, and `--reset-lost` emptied its keys |
| [35](035-duplicate-replaces-live-rank.md) | 1 | A duplicate start replaced a healthy rank on one refused connection |
| [36](036-two-word-title-shifts-columns.md) | 1 | A topology header with a two-word title shifted the columns, so one chassis held every copy |
| [37](037-hostfile-read-as-domains.md) | 1 | A hostfile with uneven counts of slots was read as failure domains |
| [38](038-reset-margin.md) | 1 | A reset kept versions from repeating only by a margin, and used up the generations |
| [39](039-version-given-out-twice.md) | 1 | After a forced recovery or a restore, a version could be given out again |
| [40](040-floor-stays-low-after-reset.md) | 1 | After `--reset-lost`, a job that was safe again acknowledged writes on two nodes |
| [41](041-recover-brings-back-erased-key.md) | 1 | `recover` brought an erased key back, without asking for its flag |
| [42](042-record-is-not-rewritten.md) | 1 | A failed write of the job's record was never repeated, nor a deleted record written again |
| [43](043-restart-raises-floor-beyond-job.md) | 2 | After a restart in another domain, one crash left keys unavailable for good |
| [44](044-second-recover-waits.md) | 2 | A second `recover` waited for ever after one that never finished |
| [45](045-recover-among-the-dead.md) | 2 | `recover` could time out among dozens of silent nodes |
| [46](046-restart-stuck-after-reject.md) | 2 | A restart during 2 s of rejected connections never joined, and said that the live job had ended |
| [47](047-mpi-rerun-never-starts.md) | 2 | With MPI and `HOLDFAST_PORTS`, a rerun after a killed job never started |
| [48](048-drain-never-returns.md) | 2 | `drain` never returned if another node had lost most of its ranks |
| [50](050-drain-expels-ranks-from-spares.md) | 3 | `drain` expelled the drained ranks' restarts from their spares |
| [51](051-drained-paused-node-comes-back.md) | 3 | A paused node was reported as drained, and then came back with copies |
| [52](052-drained-rank-is-never-closed.md) | 3 | A drained program's calls did not end `Closed` |
| [53](053-respawn-starts-empty-store.md) | 1 | When all ranks crashed together under `--respawn`, an empty store started and deleted every good snapshot |
| [54](054-warning-signal-kills-servers.md) | 1 | Slurm's warning signal killed every `serve`, and the store with them |
| [55](055-requeue-with-new-directory.md) | 1 | A requeued job with a new `HOLDFAST_DIR` started empty, and deleted its own snapshots |
| [56](056-no-last-snapshot-if-saver-leaves.md) | 1 | If rank 0 left, failed or was cut off while the others closed, there was no last snapshot and no error |
| [57](057-writes-after-last-cut.md) | 1 | Writes of guests or of a restarted rank were acknowledged after the last cut, and lost |
| [58](058-no-council-close-is-silent.md) | 1 | Without a council, the job closed with no last snapshot and no error |
| [59](059-periodic-saves-stop.md) | 1 | Periodic saves stopped in silence after a restart during the last save |
| [60](060-snapshot-command-ignores-keep.md) | 1 | `holdfast snapshot` pruned a job that keeps 10 snapshots down to 2 |
| [61](061-rotation-follows-link.md) | 1 | Rotation followed a symbolic link, and destroyed an archived snapshot |
| [62](062-unreadable-newest-is-skipped.md) | 1 | A read error on a sound snapshot silently resumed from an older one, and the newer was then deleted |
| [63](063-copy-of-snapshot-is-empty.md) | 1 | `open_snapshot(a).snapshot(b)` wrote a valid, empty snapshot |
| [64](064-old-run-overwrites-snapshots.md) | 1 | Nodes of an earlier run replaced the new run's snapshots |
| [65](065-second-job-hijacks-directory.md) | 1 | A second job with the same `HOLDFAST_DIR` redirected the first one's saves, wrote in its store and stopped it |
| [66](066-snapshot-goes-to-other-job.md) | 1 | `holdfast snapshot` saved one job into another's series, from which that one then resumed |
| [67](067-save-before-limit-is-lost.md) | 1 | The save before the time limit was lost to a full `HOLDFAST_DIR`, to one brief fault, or to an inherited `SQUEUE_PARTITION` |
| [68](068-failed-rank-gives-success.md) | 1 | A failed rank gave exit code 0: under `run --respawn`, and on a spare |
| [69](069-foreign-directory-is-obeyed.md) | 2 | `launch` obeyed files in a directory that another user had made |
| [70](070-dead-partial-blocks-saves.md) | 2 | After one kill in mid-save, every later save failed in the room that the runbook asks for |
| [71](071-stuck-disk-stops-saves.md) | 2 | One rank's hung disk stopped all saves, with no log line |
| [72](072-second-launch-hangs.md) | 2 | The second `launch` of a batch script never started |
| [73](073-serve-does-not-stop.md) | 2 | `serve --stop` did not stop a rendezvous job, and SIGTERM to all but one hung |
| [74](074-large-job-has-no-fallback.md) | 3 | Beyond 256 ranks a broken newest snapshot failed `open`, with no fall-back to a whole one |
| [75](075-restart-needs-snapshot-files.md) | 3 | A rank could not rejoin once the snapshot's files were gone |
| [76](076-one-death-fails-restore.md) | 3 | One death failed a restore that was slow, or of a full store |
| [77](077-good-last-save-fails-close.md) | 3 | A last snapshot that was saved was reported as missing, and failed the job |
| [78](078-controller-outage-gives-member-up.md) | 3 | A member was given up if its node was lost while the Slurm controller was down |
| [80](080-rollback-mixes-checkpoint.md) | 1 | After one kill and a respawn, `latest` named a step with parts of two lives |
| [81](081-paused-first-cycle-joins-successor.md) | 1 | A member that was paused before its first put mixed its part into its successor's step |
| [82](082-one-part-writer-overwrites.md) | 1 | With one part, a replaced writer overwrote acknowledged steps |
| [83](083-guest-restart-is-missed.md) | 1 | A restart of guests with several parts each went unnoticed, and a step was mixed |
| [84](084-suspension-taken-for-restart.md) | 1 | All puts of a step succeeded and it never became whole, as a suspended writer was taken for a restart |
| [85](085-woken-writer-voids-array.md) | 1 | A paused writer made an acknowledged large array read as absent |
| [86](086-barrier-counts-old-job.md) | 1 | After a restore a barrier counted the old job's arrivals |
| [87](087-finish-true-for-nobody.md) | 1 | `finish` told a task's only claim that it had lost |
| [88](088-members-resume-apart.md) | 1 | One restart's processes resumed from different steps, and `member.f90` ended with a wrong result |
| [89](089-rewritten-step-is-mixed.md) | 1 | Saving a whole step again left it mixed after one kill |
| [90](090-copied-large-array-is-lost.md) | 1 | `store[a] = store[b]` copied only a large array's head, so a rename lost it |
| [91](091-reset-leaves-lost-data-whole.md) | 1 | After `--reset-lost`, `latest` named a step that was gone, and a ledger was complete with results missing |
| [92](092-unfinished-steps-fill-the-store.md) | 2 | Steps that were not whole filled the store, and no restart could save again |
| [93](093-monitor-makes-endless-restarts.md) | 2 | A guest that only polled `latest` made the writers restart each other for ever |
| [94](094-unknown-claim-strands-task.md) | 2 | A claim that ended `Unknown` stranded its task |
| [95](095-polled-barrier-never-opens.md) | 2 | A barrier that was polled with short timeouts never opened |
| [96](096-chunks-never-freed.md) | 3 | The chunks of large arrays were left for good in five ways |
| [97](097-many-claims-never-expire.md) | 3 | Leases never ended when one process watched over 65,536 claims |
| [98](098-retire-fails-in-full-store.md) | 3 | `retire` failed in a full store, and freed nothing |
| [99](099-blocks-pile-up-in-holders.md) | 1 | Blocks that waited for a follower, or had lost a race, grew all holders of a range without bound |
| [100](100-full-with-room-to-spare.md) | 1 | A put ended `Full` with one byte in the store |
| [101](101-checksum-of-a-changing-buffer.md) | 1 | A buffer that changed during a put was stored with a wrong checksum |
| [102](102-locked-pages-reused-while-lent.md) | 1 | Under `mlockall`, a page could be used again while a socket still read it |
| [103](103-paused-follower-cuts-lease-short.md) | 1 | With leased reads, a follower's pause let the old primary serve stale values |
| [104](104-idle-waits-storm.md) | 2 | Idle waits, well within their limit, took the whole job down |
| [105](105-slow-puts-hold-up-repair.md) | 2 | Two slow puts held up an urgent repair for up to 55 s |
| [106](106-two-gets-of-a-shared-block.md) | 2 | Two gets at once of a block that many ranks had read both failed, again and again |
| [107](107-large-get-never-passes-a-cut.md) | 2 | Across one cut link, large gets failed for as long as it lasted |
| [108](108-full-job-never-takes-a-rank-back.md) | 2 | A full job never took a paused rank back |
| [109](109-large-put-starts-from-nothing.md) | 2 | A large put started from nothing at each try, so a poor path never delivered it |
| [110](110-repeated-call-starves.md) | 2 | A repeated call starved for over 30 s beside lossy nodes, and for over 4 s in an overloaded job |
| [111](111-large-get-refused-at-rest.md) | 2 | A get of a large value from a healthy range was refused at rest |
| [112](112-slow-writer-holds-the-window.md) | 3 | One slow writer made other ranks' blocks to the same primary fail |
| [113](113-wait-unavailable-in-a-calm-job.md) | 3 | A wait ended `Unavailable` in a calm job |
| [117](117-loss-passes-for-a-cut.md) | 3 | Heavy packet loss sometimes passes for a cut, and many cuts can take seconds to settle |
| [118](118-misspelt-setting-ignored.md) | 1 | A misspelt `HOLDFAST_TOPOLOGY` or `HOLDFAST_RESTORE` was ignored in silence |
| [120](120-settle-of-ensemble-call.md) | 1 | `settle` reported success for a `finish` or a checkpoint's `put` that had not happened |
| [121](121-multiprocessing-threads.md) | 1 | In a child of `multiprocessing` the store closed while the rank's threads still worked |
| [122](122-guest-of-cut-off-rank.md) | 2 | A guest stayed with a rank that was cut off from the job |
| [123](123-attach-on-earlier-record.md) | 3 | `attach` waited on a silent earlier run, though the requeued job came up meanwhile |
| [124](124-erase-prefix-count.md) | 1 | After a stall, `erase_prefix` counted keys that another rank had erased |
| [125](125-cpp-finish-always-true.md) | 1 | In C++, `if (task.finish(...))` was true for every claim |
| [126](126-fortran-polymorphic-array.md) | 1 | Fortran stored only the declared type's part of a `class(t)` array |
| [127](127-implicit-close-hides-failure.md) | 1 | If Python's exit or the C++ destructor closed the store, a failed last snapshot still gave exit code 0 |
| [128](128-error-exit-from-thread.md) | 2 | `exit(3)` from a worker thread made a static store close instead of leave |
| [129](129-snapshot-queue.md) | 2 | On `open_snapshot`, one failing call failed its batch, and hung or crashed a queue |
| [130](130-python-exit-drops-handlers.md) | 1 | Python ranks that waited in the close at exit died of a signal that their program handled |
| [131](131-own-sequence-of-masked-arrays.md) | 1 | A sequence class of the user's own still lost the masks of its arrays |
| [132](132-queue-refuses-in-calm-job.md) | 2 | The fix of bug 20 refused the puts of a program that submits for seconds and then collects |
| [133](133-fortran-array-from-intrinsic.md) | 1 | After `a = cshift(b, 1)`, Fortran's `put` stored other bytes |
| [134](134-constexpr-char-array.md) | 1 | C++ took every `constexpr char` array for a string literal |
| [135](135-global-store-hides-failure.md) | 1 | With a store in a C++ global, a failed last snapshot still gave exit code 0 |
| [136](136-multiprocessing-exit-0.md) | 1 | A child of `multiprocessing` that called `sys.exit(0)` still closed the store under its threads |
| [137](137-cancel-of-short-waits.md) | 2 | `pthread_cancel` never ended a thread whose waits each lasted under 0.1 s |
| [138](138-guest-of-cut-off-node.md) | 2 | If a cut-off node had several ranks, a guest could still stay with one of them |
| [139](139-handler-drains-queue.md) | 2 | A Python signal handler that drained the queue whose submit it had interrupted hung |
| [140](140-cleanup-makes-requeue-start-empty.md) | 1 | After an earlier job's snapshot was removed, a requeue ignored the job's own |
| [141](141-damaged-snapshot-counts-as-kept.md) | 1 | Rotation kept a damaged snapshot, and deleted a whole one |
| [142](142-staggered-deaths-never-resume.md) | 2 | If all ranks died within a second, and one restart rejoined before the last had died, the job did not resume |
| [143](143-failed-save-still-requeues.md) | 1 | An ensemble with no spare was requeued though its save had failed |
| [144](144-full-disk-kills-launch.md) | 1 | A few seconds of a full disk under its output ended `launch`, and the store |
| [145](145-lost-last-worker-is-success.md) | 1 | The job completed without the last worker, whose spare came too late |
| [146](146-member-loses-colon-argument.md) | 1 | A member lost its arguments from a lone colon on |
| [147](147-member-with-lost-task-is-success.md) | 1 | A member that had lost a task with its node counted as done |
| [148](148-members-given-up-during-restore.md) | 2 | Members were given up while their store was still loading its snapshot |
| [149](149-restore-option-beats-requeue.md) | 1 | After a requeue, `open`'s `restore` option took the job back to its first snapshot |
| [150](150-returning-node-beats-spare.md) | 1 | A lost node that returned shut its spare's rank out, and was then killed |
| [151](151-run-dies-when-it-cannot-log.md) | 1 | `run` died, with all ranks, when it could not write a line |
| [152](152-saver-in-close-blocks-barrier.md) | 2 | In a job that saves itself, barriers and ledgers waited for a rank 0 that had called `close` |
| [153](153-seeded-series-never-advances.md) | 1 | A series that began as a copy of a snapshot always resumed from that copy |
| [154](154-survived-sigterm-ends-spares.md) | 2 | A SIGTERM that the ranks outlived ended the spares |
| [155](155-unfinished-drain-never-uses-spare.md) | 2 | A drain that outlasted its command never moved its ranks to a spare |
| [156](156-mpi-open-hangs-if-one-cannot-save.md) | 2 | With MPI, if one rank could not create `HOLDFAST_SNAPSHOT_DIR`, the others hung in `open` |
| [157](157-full-disk-stops-requeue.md) | 2 | A requeued job could not start while its snapshots' disk was full |
| [158](158-stage-gets-another-stores-data.md) | 1 | After a requeue, a script's second store started from the first one's snapshot |
| [159](159-requeue-misses-programs-series.md) | 1 | A requeue missed the snapshots of a program that named its own series, or did not know its batch job |
| [160](160-one-cut-link-stops-reseating.md) | 2 | One cut link between two seats kept the council from ever filling a seat |
| [161](161-rank-0-cannot-rejoin-by-rendezvous.md) | 2 | With a rendezvous, rank 0 could not rejoin once all other ranks had restarted |
| [162](162-cut-node-keeps-keys-down.md) | 2 | One node lost three links, the council suspended the healthy ends, and keys stayed unavailable |
| [163](163-two-cut-links-stall-keys.md) | 3 | Two cut links at one node stalled keys for 7 to over 30 s |
| [164](164-starts-over-job-of-other-version.md) | 3 | A job started over a running one of an older version, whose record it took for damaged |
| [165](165-random-loss-passes-for-a-cut.md) | 3 | A node that lost packets at random was now and then suspended as cut off |
| [166](166-drain-delays-last-snapshot.md) | 1 | For 30 s after a drain, servers that were told to stop neither saved nor exited |
| [167](167-drain-passes-node-that-holds-copies.md) | 1 | `drain` said that a node could be switched off, while a rank that had restarted on it held copies |
| [168](168-drained-process-blocks-close.md) | 2 | A drained process that ran on kept a job without a council from closing |
| [169](169-restored-record-forgets-notes.md) | 1 | After the job's notes were deleted, `recover` brought an erased key back without its flag |
| [170](170-full-directory-keeps-range-down.md) | 2 | With the directory full, a range that had no room for a copy could be neither read nor erased |
| [171](171-guest-sticks-to-drained-process.md) | 2 | After a rolling drain, a guest stayed with a drained process and got `Unavailable` |
| [172](172-slow-drain-of-last-rank.md) | 1 | A drain of the last working rank that took over 30 s still ended the job as a success |
| [173](173-interrupted-drain-ends-rank.md) | 2 | After `drain --timeout` ran out, the drained rank ended `Closed` and was never restarted |
| [180](180-large-put-lost-to-conditional-write.md) | 1 | An acknowledged large array was lost to a write that was conditional on the version before it |
| [181](181-barrier-threads-mark-next-rank.md) | 1 | More than 8 threads of a rank in one barrier marked the next rank as arrived |
| [182](182-suspended-rank-never-ends-put.md) | 2 | A suspended rank's `put_array` of over 10 s began again for ever |
| [183](183-barrier-never-opens-after-reset.md) | 2 | After `--reset-lost`, a barrier that ranks were waiting in never opened |
| [184](184-reset-lets-old-writer-back.md) | 3 | After `--reset-lost`, a replaced checkpoint writer's puts were accepted |
| [185](185-latest-fails-in-full-store.md) | 3 | In a full store a guest's `latest` ended `Full` |
| [186](186-progress-forgets-late-finishes.md) | 3 | `progress` forgot tasks that were finished during `retire` |
| [187](187-get-array-starves.md) | 2 | `get_array` neither returned nor failed while the array kept being replaced |
| [188](188-threads-get-false-conflict.md) | 1 | Threads that put a handle's first parts together got `Conflict` for a restart that never happened |
| [189](189-first-step-in-another-order.md) | 1 | A restart of guests in a model's first step can mix that step, if it puts its parts in another order |
| [190](190-second-put-of-a-part-is-lost.md) | 1 | A part that was put again before its step was whole was acknowledged, and `get` gave the older value |
| [191](191-rollback-with-halo-mixes.md) | 1 | Survivors that went back through their old handles made a mixed step whole |
| [192](192-calm-ranks-mix-two-lives.md) | 1 | Ranks that took a member over while no rank was down mixed two lives |
| [193](193-third-look-mixes.md) | 1 | A successor that called `latest` three times was invisible, and a step was mixed |
| [194](194-read-back-restarts-model.md) | 2 | A writer that called `latest` gave the others `Conflict` |
| [195](195-one-shot-monitor-voids-first-step.md) | 2 | A monitor that was a new process at each poll kept a model from ever saving |
| [196](196-guests-that-only-look.md) | 2 | A model in which all call `latest` and only some put can never save a step |
| [197](197-two-restarts-mix.md) | 1 | After two restarts in a row, with survivors that kept their handles, a step was mixed |
| [198](198-broken-step-evicts-intact-one.md) | 1 | After `--reset-lost`, a put completed a step that had lost a part, which erased the only intact one |
| [199](199-abandoned-life-refuses-the-next.md) | 3 | A life that resumed from an outdated step, and died in its first, cost the next life a `Conflict` |
| [200](200-one-put-wakes-too-many-waits.md) | 3 | One put that woke thousands of waits overflowed a link, and the waits failed |
| [201](201-slow-readers-pin-old-values.md) | 2 | Each slow reader of a key that kept changing held another old value in its primary's memory |
| [202](202-cancelled-waits-fill-primary.md) | 3 | Cancelled waits stayed on their primaries for half a minute |
| [203](203-cut-link-hides-a-wake-up.md) | 3 | Among many waits, one missed a write beyond a cut link for up to 16 s |
| [204](204-hop-keeps-answers-without-bound.md) | 2 | A hop that carried large answers round a cut link kept them without bound |
| [205](205-slow-node-fills-block-room.md) | 3 | Several ranks on one slow node still shut other ranks' blocks out of a range |
| [206](206-busy-rank-starves-its-waits.md) | 2 | A rank that kept its link busy with gets never checked on its waits |
| [207](207-cut-link-that-was-never-open.md) | 2 | In a job with hops, large gets still failed across a cut link |
| [208](208-full-after-a-pause.md) | 1 | After a holder's pause, puts ended `Full` for 8 s in a store that held two bytes |
| [220](220-plan-ignores-uneven-blocks.md) | 3 | `plan`'s memory setting was too small for blocks, so planned puts ended `Full` with no fault |
| [221](221-plan-leaves-no-room-after-loss.md) | 2 | `plan`'s memory setting left no room for the loss of a domain |
| [222](222-status-safe-during-restore.md) | 1 | `status` said that every key was usable while the job still loaded its snapshot |
| [223](223-status-watch-fails-at-end.md) | 3 | `status --watch` exited with 1 when a healthy job ended |
| [224](224-single-blanks-shift-columns.md) | 1 | A topology table with single blanks was still read one column off |
| [225](225-nested-subcommand-words.md) | 3 | `holdfast sim overload --load .5` was refused |
| [231](231-guest-wait-ends-early.md) | 1 | A guest's wait ended up to 80 ms before its timeout |
| [232](232-fortran-transposed-component.md) | 1 | Fortran stored the whole cells for `transpose(cells%depth)` |
| [233](233-faulthandler-signal-at-exit.md) | 1 | A signal that `faulthandler` handled killed Python ranks in the close at exit |
| [234](234-rank-closes-under-its-children.md) | 2 | A rank that `multiprocessing` started closed the job under its own child processes |
| [235](235-parent-waits-for-child-ranks.md) | 2 | A Python rank hung at exit if its child processes were ranks too |
| [236](236-cancel-in-loop-of-barriers.md) | 2 | `pthread_cancel` never ended a thread whose barriers each lasted under 0.1 s |
| [237](237-dropped-python-guests.md) | 3 | Python guests that were dropped without `close` were never freed |
| [238](238-fortran-start-from-components.md) | 1 | Fortran's `get_array` with `start=axes%first` read another section |
| [239](239-handler-in-ensemble-call.md) | 2 | A Python signal handler hung in a call on the handle whose call it had interrupted |
| [240](240-unknown-without-ticket.md) | 3 | A write that its caller gave up ended `Unknown` with no ticket |
| [261](261-stage-is-mistaken-after-requeue.md) | 1 | After a requeue, a `launch` resumed from another stage's snapshot, or missed its own |
| [262](262-second-open-goes-back.md) | 1 | After a requeue, a program's second `open` went back to the old snapshot |
| [263](263-job-resumes-from-private-store.md) | 1 | After a requeue, the job resumed from the snapshot of a rank's private store |
| [264](264-inherited-restart-count.md) | 1 | A job that a requeued job had submitted started empty after its own requeue |
| [265](265-lost-node-blocks-resume.md) | 2 | If all ranks died over a lost node, `launch` never used its spare, and could not resume |
| [266](266-savers-own-disk-hangs.md) | 1 | If the saver's own disk hung, no other rank took over |
| [267](267-restart-in-last-save-gets-full.md) | 1 | A rank that was restarted during the last save got `Full` from a store with ample room |
| [268](268-woken-rank-saves-over-next-run.md) | 1 | A woken rank of a dead run recovered by itself, and saved its old data as the newest snapshot |
| [269](269-drained-close-succeeds-unsaved.md) | 3 | `close` succeeded on a rank that was drained in it, with no last snapshot |
| [270](270-foreign-abstract-socket-is-trusted.md) | 2 | `launch` trusted abstract sockets of any user |
| [271](271-batch-node-set-down.md) | 1 | Slurm 22.05 and 24.11 end a job whose batch node is set down, and all since its newest snapshot is lost |
| [290](290-recover-trusts-unshared-directory.md) | 1 | `recover` trusted the notes of a directory that not all MPI ranks shared |
| [291](291-empty-word-names-rank-0.md) | 2 | `recover --dead-ranks ""` declared rank 0 dead |
| [292](292-late-drain-note-loses-the-spare.md) | 1 | A drain that ended after its ranks had moved made the healthy spare count as lost |
| [293](293-unfinished-drain-beside-crashed-rank.md) | 2 | A drain that outlasted its command never moved a node's ranks, if one of them had crashed |
| [295](295-lopsided-job-has-worse-odds.md) | 1 | A lopsided job's default copies left odds of loss of up to 1 in 160 |
| [296](296-drain-leaves-write-unknown.md) | 3 | A drain ended its rank's writes `Unknown`, in a healthy job |
| [320](320-closed-guest-hides-restart.md) | 1 | A model's guest that closed its store before its put hid a restart |
| [321](321-polling-writer-taken-for-restart.md) | 2 | A writer that called `latest` and then put a step again, or an earlier one, was taken for a restart |
| [322](322-old-life-resumes-after-reset.md) | 1 | After a reset, an old life could resume and replace the present one |
| [323](323-polling-guests-taken-for-dead.md) | 2 | Guests that poll got `Conflict` if one had exited, or its gateway had failed |
| [350](350-chain-hides-a-cut-from-blocks.md) | 2 | With one link cut that a range's chain does not use, its large puts failed for good |
| [351](351-slow-reader-fails-other-readers.md) | 2 | One reader on a slow link made other ranks' gets of the same block fail |
| [352](352-room-that-never-comes.md) | 2 | In a full store, writes waited for good for room that was never freed |
| [353](353-two-ranks-pull-from-each-other.md) | 3 | Two ranks pulled one block from each other for ever |
| [354](354-large-packets-dropped-between-two.md) | 2 | If large packets were dropped between two nodes only, their ranges' large puts failed for good |
| [355](355-rejected-link-flaps.md) | 3 | A node that was suspended for a link that rejects connections kept returning across it |
| [356](356-freeing-a-table-silences-a-rank.md) | 3 | A rank that dropped a large range was suspended for silence |
| [357](357-half-cut-rank-fails-own-calls.md) | 3 | A rank that reached only one or two nodes failed some of its own calls |
| [358](358-node-that-loses-what-it-sends-stays.md) | 3 | A node that lost the packets that it sent was not suspended for that |
| [380](380-barrier-left-out-restarted-rank.md) | 1 | A woken gatherer opened a barrier without a rank that was up |
| [381](381-ledger-loop-ended-at-reset.md) | 1 | A guest's loop over a ledger ended at a reset, with tasks unfinished |
| [382](382-guest-evicted-intact-step.md) | 1 | A put just after a reset erased the last intact checkpoint |
| [383](383-retired-ledger-ran-again.md) | 1 | After a reset, a retired ledger lost its count or ran again |
| [400](400-node-lost-after-close.md) | 1 | A job completed with 0, though a node was lost while its rank wrote its results |
| [401](401-warning-to-script-ends-job.md) | 2 | A warning SIGTERM to the batch script ended the job unsaved |
| [402](402-second-launch-uses-drained-node.md) | 3 | A script's second `launch` put ranks on a node that had been drained |
| [403](403-earlier-record-stops-respawn.md) | 3 | `--respawn` restarted no rank that failed before `open`, if the directory had had a job |
| [404](404-full-directory-hides-failure.md) | 1 | With `HOLDFAST_DIR` full as the ranks ended, a rank's exit code 7 became the job's 0 |
| [405](405-second-launch-after-lost-node.md) | 2 | After a node was lost in a script's first `launch`, its second never started |
| [406](406-drained-server-not-restarted.md) | 3 | Under `launch`, a drained `holdfast serve` was not restarted on the spare |
| [407](407-stream-of-keys.md) | 1 | C++'s `get_many` over a stream of keys read the last key for all |
| [408](408-python-refusal-strands-mpi-ranks.md) | 2 | With mpi4py, an option that Python refused on one rank left the others in `open` |
| [409](409-short-wait-in-queue-is-late.md) | 3 | A queue handed over the result of a wait of 1.5 s after 2.9 s |
| [410](410-drained-spare-not-replaced.md) | 1 | A drained spare's rank was not restarted, if its node's first rank had ended before the move |
| [411](411-second-launch-waits-for-dead-spare.md) | 2 | After an idle spare had died, a script's next `launch` stood still for 300 s |
| [412](412-interrupted-launch-leaves-ranks.md) | 3 | SIGINT ended `launch` but not its ranks, so the script's next `launch` was refused |
| [413](413-launch-takes-another-stage.md) | 1 | After a requeue, a new `launch` loaded the snapshot of another stage that had failed or was interrupted |
| [414](414-requeue-resumes-from-second-store.md) | 1 | After a requeue, the job resumed from a scratch store that all its ranks had opened elsewhere |
| [415](415-second-open-without-series.md) | 1 | With default settings, a second `open` after a requeue still went back to the old snapshot |
| [416](416-private-store-keeps-jobs-restore.md) | 1 | A private store in Python started from the job's series, or failed to open |
| [420](420-standby-mixes-step.md) | 1 | Without `resume`, a survivor completed a hung writer's step if the successor was a standby that had polled |
| [421](421-ended-writer-mixes-first-step.md) | 1 | Without `resume`, a first step that is put in another order mixes though the old writer has ended |
| [423](423-resume-ends-full.md) | 3 | In a full store, `resume` ended `Full` after a life that had saved nothing |
| [424](424-simulated-steps-are-mixed.md) | 1 | A restarted rank that was slow to call `latest` completed the step of the old life |
| [426](426-returned-node-accuses-the-healthy.md) | 3 | A node that had lost packets got healthy ones suspended when it returned |
| [427](427-parting-rank-counts-as-finished.md) | 1 | Draining the last rank at work closed the job at once, if that rank was writing |
| [428](428-simulated-get-is-not-answered.md) | 3 | In one simulated seed of 74,250, a get from a healthy range was never answered |
| [440](440-second-look-drops-a-step.md) | 1 | All puts of a first step succeeded and it was not saved, if one writer called `latest` twice and another polled |
| [441](441-rollback-that-reads-all-parts.md) | 1 | Survivors that went back and read all parts made a mixed step whole |
| [442](442-polling-model-never-saves.md) | 2 | After one kill, a model whose writer called `latest` could never save again |
| [443](443-survivors-complete-dead-ranks-step.md) | 1 | Survivors that shared out a killed rank's part made a step whole with its old part |
| [444](444-retire-forgets-a-finish.md) | 1 | `progress` of a ledger that was retired beside its workers missed a finish |
| [445](445-killed-guests-part-fills-store.md) | 3 | The chunks of a part that a killed guest was putting kept its restarts from saving |
| [446](446-member-loses-its-counter.md) | 2 | `member.f90` could not start again once its count of lives was lost |
| [447](447-failed-put-skipped-in-next-life.md) | 1 | A put after `resume` could be skipped, as the repeat of one that had failed in the last life |
| [448](448-late-part-is-never-freed.md) | 3 | A part that a replaced writer stored just before it died was never freed |
| [449](449-ledger-header-of-another-size.md) | 1 | A ledger gave other tasks' results after a job of another size lost its header |
| [450](450-many-writers-overload-the-record.md) | 3 | A step of 4,096 writers took three times as long as in e3f1ec6, and some puts failed |
| [451](451-plotting-writers-lose-a-step.md) | 1 | All puts of a last step succeeded and it was not saved, if two writers had each read a whole step |
| [452](452-new-handle-mixes-first-step.md) | 1 | A restart in the first step mixed it, if one survivor kept its handle and another opened a new one |
| [453](453-drained-rank-costs-a-step.md) | 3 | After a drain, one writer's call of `latest` cost the step that the drained rank had put |
| [454](454-old-ledger-without-header.md) | 2 | A ledger of e3f1ec6 was `Lost` once a reset took its header, even in a job of the same size |
| [460](460-server-swallows-sigterm.md) | 1 | In a restored job a server could swallow its SIGTERM, so the job had no last snapshot |
| [461](461-limit-between-two-stores.md) | 1 | If the save before the time limit fell between two stores of a program, the second was never saved |
| [462](462-dead-store-without-spare.md) | 2 | A job whose ranks all died after it had lost a node, with no spare, neither resumed nor was requeued |
| [463](463-nohup-does-not-protect.md) | 3 | Under `nohup`, a hang-up still ended `run` and `serve` |
| [464](464-stop-during-start.md) | 3 | `serve --stop` exited with 0 and stopped nothing while the servers gathered |
| [465](465-status-hides-full-disk.md) | 3 | `status` exited with 0 though it could not write its report |
| [466](466-scratch-store-saves-in-jobs-series.md) | 1 | A scratch store of the job's size saved in the job's series, and the next job started from it |
| [467](467-restarts-put-saves-off.md) | 1 | Restarts of rank 0 put the periodic saves off |
| [468](468-warning-during-start-ends-launch.md) | 2 | A warning SIGTERM ended `launch` while it started its step |
| [469](469-returning-node-beats-spare-of-small-job.md) | 2 | In a small job, a lost node that returned shut its spare's rank out |
| [471](471-drained-rank-respawns-on-its-node.md) | 1 | With `--respawn`, a drained rank was restarted on the drained node after it had moved |
| [472](472-second-lost-node-never-moves.md) | 2 | If all ranks died over two lost nodes, only one moved to a spare |
| [473](473-empty-restarts-keep-dead-store-alive.md) | 2 | Restarts that had rejoined but had no copies yet kept a job from resuming |
| [474](474-cut-off-node-ends-suspended-job.md) | 1 | A node that was cut off ended the whole job, unsaved, when Slurm suspended the others |
| [475](475-stage-ahead-takes-snapshots.md) | 1 | A stage lost the snapshots of a run to one that had run ahead of it |
| [476](476-lost-half-never-moves.md) | 2 | If all ranks died over the loss of half the nodes, `launch` used neither its spares nor `--requeue` |
| [477](477-staggered-deaths-without-spare.md) | 2 | A job that lacked a node and a spare was not requeued if its ranks all died, one a moment early |
| [478](478-returning-node-is-ended-though-needed.md) | 2 | A job of three nodes did not serve again if a node was cut off and its spare was then lost |
| [479](479-warning-ends-starting-tasks.md) | 3 | A warning SIGTERM to the job's steps failed a `launch` whose tasks were just starting |
| [490](490-full-queue-repeats-pieces.md) | 2 | A full queue of small messages filled the bulk link with copies of the same pieces |
| [491](491-recover-asks-for-declared-dead.md) | 3 | With two seats left, `recover` demanded an answer from a node that was already declared dead |
| [492](492-ditto-mark-is-a-domain.md) | 1 | A ditto mark in a topology table was read as a failure domain |
| [493](493-store-closes-before-drained-ranks-spare.md) | 2 | After a drain, the store closed before a slow spare had opened it |
| [494](494-absent-rank-makes-restarts-start-empty.md) | 1 | A rank that the job had started without made its restarts start empty |
| [495](495-second-fault-in-open.md) | 2 | A second death during `open` hung the start, and a cut that ended there failed it |
| [520](520-slow-or-lossy-path-between-holders.md) | 2 | If only the path between two holders was slow or lossy, their ranges' large puts failed for good |
| [521](521-loss-between-two-domains.md) | 3 | Heavy loss between two domains suspends nodes on both sides, or too few |
| [522](522-large-cut-to-caller.md) | 3 | If large packets were dropped between a caller and a primary that share no range, half its blocks failed |
| [524](524-waits-wake-late-after-two-cuts.md) | 3 | With hops, waits sometimes woke seconds late |
| [550](550-daemon-thread-in-finalizer.md) | 1 | A Python daemon thread in a finalizer crashed its rank at a normal end |
| [551](551-guest-close-outlasts-timeout.md) | 3 | A guest's `close` outlasted its timeout |
| [552](552-launch-kills-only-the-wrapper.md) | 1 | `launch` killed only the shell of a rank that a wrapper script had started |
| [600](600-guests-scratch-store-saves-in-jobs-series.md) | 1 | A guest's scratch store saved in the job's series, and the next job started from it |
| [601](601-one-stop-ends-two-jobs.md) | 2 | One `serve --stop` also stopped the script's next job |
| [602](602-upgrade-under-a-job.md) | 1 | Once the command's file was replaced, `launch` could neither save its job nor restart anything |
| [603](603-slow-path-stalls-ranges.md) | 2 | A slow path between two holders stopped their ranges' small calls, again and again |
| [604](604-lookup-and-recover-too-careful.md) | 3 | A lookup left out a close rank, and `recover` counted as dead a rank that it heard from |
| [605](605-launch-by-srun-hides-the-mistake.md) | 3 | `srun holdfast launch` sometimes failed without naming the mistake |
| [606](606-way-out-signal-in-mid-step.md) | 3 | `users.way_out` failed now and then, as its signal could come in the midst of a step |
| [620](620-ranks-miss-signals-under-cgroups.md) | 2 | Where Slurm tracks processes by cgroups, the ranks of `launch` got none of its signals |
| [621](621-submitted-job-inherits-requeues-snapshot.md) | 1 | A job that a requeued job's rank submitted started from the snapshot of before the requeue |
| [622](622-repeated-open-after-failed-restore-is-empty.md) | 1 | After a requeue, an `open` that was repeated because its restore had failed got an empty store |
| [623](623-early-leaver-blocks-resume.md) | 2 | A job did not resume from its snapshot if one of its ranks had ended before the others died |
| [624](624-reused-job-id-resumes-old-job.md) | 1 | A requeued job resumed from the snapshot of an earlier job with the same ID |
| [625](625-next-job-overtakes-last-save.md) | 1 | A job that started while its predecessor wrote its last snapshot started without that, and buried it |
| [626](626-private-store-loads-series-spelt-otherwise.md) | 1 | A private store started from the job's series if its path was spelt in two ways |
| [627](627-job-from-member-restarts-empty.md) | 1 | An ensemble that a member had submitted went on with an empty store when all its servers died |
| [628](628-comment-with-digit-splits-chassis.md) | 1 | A comment that began with a digit became part of a domain's name, so one chassis could hold every copy |
| [629](629-full-store-of-blocks-does-not-restore.md) | 2 | The snapshot of a full store of large values did not restore with the same settings |
| [631](631-rotation-removes-target-of-link.md) | 1 | Rotation removed the target of a link that it kept |
| [632](632-overtaken-snapshot-command-fails.md) | 3 | A `holdfast snapshot` that two periodic saves overtook failed, and blamed its path |
| [633](633-stop-misses-job-after-killed-one.md) | 3 | If a directory's last job had been killed, `serve --stop` did not stop the one that was gathering |
| [634](634-other-ditto-marks-are-domains.md) | 1 | `as above`, `do.`, `idem`, `TBA` and typeset ditto marks counted as a domain |
| [635](635-resubmitted-srun-job-inherits-resume.md) | 1 | A job that a requeued job's rank submitted, and that did not use `launch`, started from the snapshot of before the requeue |
| [636](636-private-store-loads-named-snapshot-of-series.md) | 1 | A private store started with the job's keys if `HOLDFAST_RESTORE` named one snapshot of the job's series |
| [637](637-rotation-removes-target-of-linked-files.md) | 1 | Rotation removed a snapshot whose files a kept one linked to, as after `cp -rs` |
| [638](638-comment-without-blank-splits-chassis.md) | 1 | In a topology table, a comment with no blank before its `#` and a digit after it, as in `c1#2024 new fan`, makes a domain of its own |
| [639](639-other-warning-kills-task-before-it-runs.md) | 3 | A warning signal other than SIGTERM, SIGUSR1 or SIGUSR2 that killed a task of `launch` as it started held the job up for five minutes |
| [640](640-stale-notice-ends-recovered-job.md) | 1 | A notice from ranks that `recover` had declared dead let a later short cut end the job |
| [641](641-restart-gets-no-notice.md) | 2 | A restart that was cut off just after its `open` never heard of the job's end |
| [642](642-two-cuts-fail-start.md) | 3 | Two cuts of different nodes during `open` fail the start |
| [643](643-one-domain-in-two-spellings.md) | 1 | A table's `1` and `1.0`, or `Süd` and `SÜD`, counted as two domains |
| [644](644-notice-is-not-passed-on.md) | 2 | A rank whose two senders were cut off too never heard of the job's end |
| [645](645-broken-link-blames-healthy-rank.md) | 3 | A large start with one blocked link failed only at its timeout, and named a healthy rank |
| [646](646-numbered-racks-refused.md) | 3 | Tables with names like `Row 1 Rack #2`, or a rack `DO`, were refused |
| [647](647-one-domain-in-two-unicode-spellings.md) | 1 | A domain that a table writes with two kinds of hyphen, accent or decimal counts as two |
| [660](660-ticket-of-another-job.md) | 3 | `settle` took another job's ticket for one of its own |
| [661](661-retry-for-ends-early.md) | 3 | A call with `retry_for` ended early on a rank that had been paused |
| [662](662-cut-to-busy-caller.md) | 3 | Across a bad link to a primary that shares no range with it, a busy caller's small calls kept failing |
| [680](680-last-step-dropped-in-silence.md) | 1 | Without `resume`, all puts of a last step succeeded and it was not saved |
| [681](681-late-starter-drops-a-step.md) | 1 | Without `resume` or a barrier, a late starter discarded its fellows' parts and succeeded |
| [682](682-writers-that-read-back-drop-a-step.md) | 1 | Without `resume`, a last step is dropped with no error if two writers call `latest` and read their own parts while it is unfinished |
| [683](683-array-write-denies-itself.md) | 1 | An array's erase or put ended `Full` or `Closed`, though it had taken effect |
| [684](684-erase-prefix-tears-array.md) | 1 | An `erase_prefix` beside a large `put_array` left an acknowledged array `Lost` for good |
| [685](685-suspended-rank-hangs-in-barrier.md) | 2 | A suspended rank never passed a barrier once all others had called `close` |
| [686](686-rejected-writer-loses-array.md) | 1 | A large `put_array` succeeded and stored nothing, if its rank was taken for dead just before the commit |
| [687](687-failed-put-drops-saved-part.md) | 1 | A second put of a part that ended `Full` had discarded the first, so the step never became whole |
| [688](688-woken-writer-drops-a-step.md) | 1 | Without `resume`, a replaced writer's late put can discard a survivor's part, and only the late one is told |
| [689](689-polled-barrier-leaves-keys.md) | 3 | A barrier that was polled with short timeouts left two keys, not one |
| [690](690-survivor-of-polling-writer-is-refused.md) | 2 | A restart by the manual's recipe ended `Conflict` if the killed writer had called `latest` before its last put |
| [691](691-waiting-barrier-ends-full.md) | 3 | Ranks that waited at a barrier ended `Full` if the store filled meanwhile |
| [692](692-handler-finish-deadlocks.md) | 2 | A signal handler's `finish` hung its process for good, if another thread was finishing a task |
| [693](693-caretaker-voids-committed-upload.md) | 1 | A large `put_array` took effect twice, and undid a later `put_if` |
| [694](694-overlapped-rollback-mixes-step.md) | 1 | Without `resume`, a part from before a rollback completed a step while its writer was putting it again |
| [695](695-simultaneous-rollback-gets-conflict.md) | 2 | Without `resume`, ranks that go back with no `get` and put at the same moment can get `Conflict` |
| [696](696-finish-repeated-on-new-handle.md) | 1 | A `finish` that ended `Unknown` and is repeated through a new handle is true for nobody |
| [697](697-interrupted-claim-strands-task.md) | 2 | A signal handler's exception in a ledger's `for` drops the task that was just claimed |
| [700](700-cpp-values-no-longer-compile.md) | 3 | C++ programs that stored the right bytes no longer compiled |
| [701](701-fortran-refuses-strided-row.md) | 3 | Fortran refused `z(::4, :)` if that was one row |
| [702](702-finish-true-twice.md) | 1 | `finish` was true twice if two threads finished one claim |
| [703](703-handler-close-hangs-in-retire.md) | 2 | A Python signal handler's `close` hung if it had interrupted `retire` |
| [704](704-signal-loses-results.md) | 1 | A signal made Python's `Task.wait` hang, or lost results of a task, a queue, a scan or `finish` |
| [705](705-fortran-refused-get-array-says-ok.md) | 1 | Fortran's `get_array` said OK and read nothing into an array that it should have refused |
| [706](706-put-array-closed-but-stored.md) | 1 | A large `put_array` ended `Closed`, though it had replaced the array |
| [707](707-float128-passes-for-long-double.md) | 1 | C++ stored an array of `__float128` as one of `long double` |
| [708](708-mpi-open-without-working-directory.md) | 2 | With MPI, if one rank's working directory was gone, the others hung in `open` |
| [709](709-guests-evict-each-other.md) | 3 | Guests threw each other out of a rank, and their writes ended `Unknown` in a calm job |
| [710](710-guest-misses-end-without-directory.md) | 3 | A guest's calls never ended `Closed` if the finished job's directory was removed |
| [711](711-scratch-store-of-other-guests.md) | 1 | A guest that named its directory, or a forked worker, saved a scratch store in the job's series |
| [712](712-guest-close-hangs.md) | 2 | A guest's `close` sometimes never returned, if another thread waited for a ledger's task |
| [720](720-caretaker-races-with-open.md) | 3 | A rank's caretaker read the store's options while `open` still wrote them |
| [740](740-nested-run-saves-in-jobs-series.md) | 1 | A `holdfast run` that a rank started saved in the job's series, and the job's next run resumed from its data |
| [741](741-stop-hides-failed-last-save.md) | 1 | `serve --stop` exited with 0 though the job had closed without its last snapshot |
| [742](742-backslash-in-directory-fails-launch.md) | 3 | `launch` could not start its tasks in a directory whose name has a backslash |
| [743](743-early-failure-loads-other-stage.md) | 1 | With `--respawn`, a stage whose ranks failed once before `open` started from another stage's snapshot |
| [744](744-upgraded-stage-loads-earlier-stage.md) | 1 | If a job was requeued across an upgrade from e3f1ec6, each later stage started from the first one's snapshot |
| [745](745-lost-half-with-all-deaths-never-resumes.md) | 2 | After the loss of half the nodes and the death of the other ranks, `launch` moved ranks to spares, but the job never resumed |
| [746](746-undecided-drain-blocks-respawn.md) | 3 | After a `drain` that timed out and was never granted, `--respawn` never restarted that node's ranks |
| [747](747-failed-start-uses-up-all-respawns.md) | 3 | After one start that timed out, the restarts of `--respawn` failed at once with its error, and used up their tries |
| [748](748-here-document-is-dropped.md) | 3 | `launch` gave its ranks an empty input in place of a here-document, and said nothing |
| [749](749-launches-side-by-side-share-a-store.md) | 3 | Two launches that a script started side by side made one store out of ranks of both programs |
| [750](750-living-leaver-blocks-resume.md) | 2 | A store whose ranks all die does not resume while a rank that has left it still runs |
| [751](751-stop-takes-silent-servers-for-workers.md) | 1 | `serve --stop` took silent servers for ranks that still work, and exited with 0 before the last snapshot |
| [760](760-words-for-no-domain.md) | 1 | `ibid`, `dito`, `undefined` and `not assigned` counted as domains |
| [761](761-nested-series-starts-empty.md) | 1 | A second store whose series was a folder in the job's started empty in every run |
| [762](762-private-store-loads-link.md) | 1 | A private store started with the job's keys if `HOLDFAST_RESTORE` was a link to one of its snapshots |
| [763](763-guest-of-killed-job-makes-next-private.md) | 1 | A guest of a killed job opened the next job as a private store, which started empty and saved nothing |
| [764](764-killed-first-task-hides-failures.md) | 1 | `launch` exited with 0 after a node's first task was killed, whatever that node's ranks did |
| [765](765-slow-reader-cancels-job.md) | 2 | A slow reader of `launch`'s output got a healthy job cancelled |
| [766](766-cut-off-spare-is-never-replaced.md) | 3 | Ranks that had moved to a spare with no network never moved on |
| [767](767-cut-off-batch-node-keeps-finished-job.md) | 2 | A finished job held its nodes if its batch node was cut off but kept the file system |
| [768](768-spare-without-a-task-hangs-job.md) | 2 | A job never closed if a rank moved to a spare one of whose tasks had been killed |
| [769](769-early-leaver-on-lost-node-blocks-resume.md) | 2 | A job did not resume from its snapshot if a rank had ended early and its node was then lost |
| [770](770-comment-after-word-splits-rack.md) | 1 | `rack 1 top #4711` and `rack 1 top #4712` counted as two domains, as did `1` and `1.0 #2024 new fan` |
| [771](771-nested-series-is-not-restored.md) | 1 | A second store started empty if `HOLDFAST_RESTORE` named another series in the job's folder |
| [772](772-killed-task-blocks-resume.md) | 2 | After a task of `launch` was killed, a job whose ranks all died never resumed |
| [773](773-scratch-store-in-restarting-job.md) | 3 | A guest's scratch store used the job's series while `--respawn` restarted all ranks |
| [774](774-local-input-file-is-dropped.md) | 3 | Ranks silently got no input if that was a file on the batch node's own disk |
| [775](775-members-get-no-input.md) | 3 | With `--members`, the program silently got an empty input |
| [776](776-array-task-is-never-cancelled.md) | 2 | A task of a job array that had lost its batch node held its nodes after its ranks had ended |
| [777](777-drained-node-restarts-moved-rank.md) | 2 | When a store resumed, a drained node started a rank that had moved to a spare, and the job never ended |
| [780](780-suspended-rank-claims-own-task.md) | 3 | A suspended rank was given the task that it held, again and again |
| [781](781-claim-repeated-on-new-handle.md) | 2 | A claim that ended `Unknown` stranded its task if it was repeated through a new handle |
| [782](782-blocked-finish-holds-up-others.md) | 3 | A `finish` that was storing its result held up those of other claims |
| [783](783-mpi4py-imported-after-open.md) | 3 | If mpi4py was imported after `open`, a rank that called `sys.exit(1)` counted as closing |
| [784](784-retire-ends-full-but-erases.md) | 1 | `retire` ended `Full`, though it had erased the results and ended all loops |
| [785](785-guest-wait-outlasts-timeout.md) | 3 | A guest's long wait outlasted its timeout by up to 1.9 s |
| [786](786-cpp-u8-literal-keeps-nul.md) | 3 | C++ stores the final NUL of a `u8"..."` literal |
| [787](787-guest-wait-gives-up-early.md) | 3 | A guest's wait for a large value ended `Unavailable` with most of its timeout left |
| [788](788-busy-guests-never-move.md) | 3 | Busy guests never obeyed a request to move, and their writes ended `Unknown` in a calm job |
| [800](800-put-array-undoes-later-array.md) | 1 | A large `put_array` on a new key took effect twice, and undid a later `put_array`, erase or `erase_prefix` |
| [801](801-erase-prefix-starves-put-array.md) | 2 | A large `put_array` never ended while another process kept erasing its prefix |
| [802](802-second-puts-starve-each-other.md) | 2 | A second put of a large part never ended while another writer kept putting its own part again |
| [803](803-item-of-replaced-array.md) | 2 | Python's `store[key]` raised `InvalidArgument`, or never ended, if a large array was replaced while it read |
| [804](804-void-head-wakes-waiters.md) | 1 | After `wait` had seen a large array, `get_array` found none |
| [805](805-killed-guests-first-array-stays.md) | 2 | A killed guest's first large array outlasted its cures, and could keep the store `Full` for good |
| [806](806-early-successor-is-refused.md) | 3 | Without `resume`, a start after a `Conflict` gets a second one, if a successor looked before the survivor was refused |
| [820](820-slow-nodes-vouch-for-each-other.md) | 2 | Two slow nodes vouched for each other, and large puts kept failing |
| [821](821-slow-uplinks-keep-node-out.md) | 2 | Where all domains' uplinks were equally slow, a mended node never returned from suspension |
| [830](830-paused-guest-drops-answer.md) | 3 | A guest that was paused across a wait's timeout ended `Unavailable`, though the value had come in time |
| [831](831-restart-in-open-changes-network.md) | 3 | A rank that was restarted during `open` moved the whole job to a worse network |
| [832](832-large-input-harms-members.md) | 2 | With `--members`, an input of some megabytes killed or hung healthy members |
| [833](833-launch-ends-job-under-another.md) | 1 | Of two launches side by side, one requeued or cancelled the job under the other, which lost its data |
| [834](834-requeue-skips-step-between-stages.md) | 1 | After a requeue, a stage that carried on from the series missed what an `srun` step had saved there |
| [835](835-rerun-stage-buries-interrupted-one.md) | 1 | After a requeue, a stage lost its own snapshots if an earlier stage of the same series ran again |
| [836](836-lost-batch-node-drops-later-stages.md) | 3 | If the batch node was lost in a script's first stage, the rest never ran, and the events gave exit code 0 |
| [837](837-wrapper-hides-notes-from-requeue.md) | 1 | If a wrapper passed the ranks only the manual's variables, a requeued job started empty |
| [839](839-next-turn-gets-last-turns-data.md) | 1 | After a requeue, a named stage in a loop began its next turn from its last turn's snapshot |
| [840](840-private-store-fails-once-link-is-pruned.md) | 3 | A private store could not open once the job had pruned the snapshot that `HOLDFAST_RESTORE` named by a link |
| [841](841-mpi-scratch-store-saves-in-jobs-series.md) | 1 | With MPI and no directory, a second store saved in the job's series, and the next run started from it |
| [842](842-stop-takes-cut-off-servers-for-workers.md) | 1 | `serve --stop` took servers that were cut off from the job for ranks that still work |
| [843](843-start-waits-for-its-own-ports.md) | 3 | After a killed job, the next one on the same ports waited 5 s for itself, or never started |
| [845](845-waiting-job-cuts-in-between-stages.md) | 1 | A job that waited for another's series took it between two stages, and the next stage resumed from the wrong data |
| [846](846-look-at-series-outlasts-the-start.md) | 3 | If a rank is late, the look at the series' last store outlasts the start, and ranks blame the list of ranks |
| [861](861-stop-takes-restoring-servers-for-workers.md) | 3 | While servers still loaded a large snapshot, `serve --stop` exited with 0 before the last one |
| [880](880-refused-lifes-look-is-miscounted.md) | 1 | Without `resume`, a start after a `Conflict` could mix a model's first step |
| [881](881-prefix-ends-inside-the-mark.md) | 1 | `erase_prefix(b"model\0")` erased the checkpoints and the ledger named "model" |
| [900](900-two-early-leavers-block-resume.md) | 2 | A job did not resume if ranks had ended early on two nodes, and one of those was lost |
| [901](901-old-exit-code-ends-resumed-job.md) | 3 | `launch` ended a resumed job under a rank that had ended once before its task was killed |
| [902](902-ensembles-kill-each-others-members.md) | 2 | Of two ensembles side by side, a member that restarted killed the other's of that number |
| [903](903-leaver-taken-for-dead-counts-as-staying.md) | 3 | A rank that left while it was taken for dead could count as staying, and a later `leave` hung |
| [904](904-slow-link-between-two-domains-keeps-node-out.md) | 2 | With two domains and a slow link between them, a mended node did not return from suspension |
| [905](905-drain-succeeds-into-outage.md) | 2 | `drain` succeeded though a node had fallen silent meanwhile, and no range served |
| [906](906-silence-during-drain-stops-ranges.md) | 2 | A failure during a drain can stop ranges that the drained nodes could have kept serving |
| [907](907-shrinking-council-doubles-close.md) | 3 | With two of five seats silent, `close` could wait 60 s for them, not 30 |
| [908](908-crashing-job-with-leaver-restarts-for-ever.md) | 2 | A job that crashed in every life was restarted for ever if a rank left and worked on |
| [909](909-restarted-leaver-is-killed.md) | 1 | When all others died, a rank that had left and still worked was killed if it was a restart |
| [910](910-slow-node-of-two-domains-returns-while-slow.md) | 3 | With two domains and a limited uplink, a slow node returns from its suspension while it is still slow |
| [920](920-recover-beside-firewall-hides-old-values.md) | 1 | After a `recover` beside a firewall, a later one undid acknowledged puts without asking for its flag |
| [921](921-recover-cannot-reach-rejected-survivors.md) | 2 | `recover` could not reach survivors that a firewall had made look dead |
| [930](930-cpp-batch-keeps-dangling-views.md) | 1 | C++'s `get_many` over a view of a cursor read freed keys |
| [931](931-fortran-extended-real-passes-for-quad.md) | 1 | Fortran reads an array of `real(10)` as `real(16)` |
| [932](932-fortran-coarray-program-crashes.md) | 2 | A Fortran program under `-fcoarray` crashed in `put_many` and `get_many` |
| [933](933-cpp-complex-int-passes-for-float.md) | 1 | C++ stored an array of `complex<int>` as one of `complex<float>` |
| [934](934-fortran-refuses-extended-timeout.md) | 3 | Fortran refused a time of `real(10)` |
| [935](935-fortran-deferred-length-section.md) | 1 | Fortran took the wrong elements for a section of a `character(:)` array |
| [936](936-fortran-absent-start-crashes.md) | 2 | Under gfortran 15 without optimization, `get_array` and a checkpoint's `get` crashed |
| [937](937-fortran-batch-of-strings-crashes-compiler.md) | 3 | gfortran 15 crashes while it compiles a `put_many` of strings |
| [1000](1000-stall-grows-with-the-data.md) | 2 | After two crashes, keys were unusable for as long as their range took to copy |
| [1001](1001-filler-listed-for-entries-it-lacked.md) | 1 | A filler was listed for log entries that it lacked |
| [1002](1002-filler-taken-for-a-last-copy.md) | 2 | A dead filler was taken for a last copy, so its restart was refused |
| [1003](1003-page-holds-up-a-fillers-rounds.md) | 2 | A lost page of rows held up a filler's rounds |
| [1020](1020-burst-sends-its-bytes-again.md) | 2 | In a burst of large puts the links carried the same bytes again and again |
| [1021](1021-repeated-array-starts-from-nothing.md) | 2 | A repeated `put_array` or `get_array` began with its first chunk, so a burst of them never ended |
| [1022](1022-patient-put-is-sent-twice.md) | 3 | A slow put with `retry_for` was sent to every holder again each 3.2 s |
| [1040](1040-slow-node-sets-the-pace.md) | 2 | A node with a narrow or distant link slowed the whole job, and was never suspended |
| [1061](1061-repeated-call-starves-in-queue.md) | 3 | In an overload, a call that is repeated through a queue starves |
| [1062](1062-pause-slows-next-verdicts.md) | 3 | After a pause, the next failures are noticed seconds late |
| [1080](1080-fast-writers-take-the-slow-ones-room.md) | 2 | One slow writer stopped all saves of a model, for the rest of its life |
| [1100](1100-view-of-some-fields.md) | 1 | `get_into` a view of some fields overwrote the others |
| [1101](1101-ctypes-pointers-are-stored.md) | 1 | Python stored a ctypes array of pointers as addresses |
| [1102](1102-head-as-result.md) | 1 | A task could be finished with the bare head of a large array |
| [1103](1103-strided-array-outlasts-2s.md) | 3 | Python's `put` of an array that is not in C order took over 2 s |
| [1104](1104-get-array-grows-heap.md) | 2 | A loop of `get_array` grew by 2 MiB a round |
| [1105](1105-erase-array-has-no-version.md) | 3 | `erase_array` returned version 0 |
| [1120](1120-bad-task-takes-the-store.md) | 1 | One task that always crashed its owner killed ranks until the store was gone |
| [1121](1121-retired-ledger-looks-unfinished.md) | 1 | A retired ledger's results looked unfinished, and the manual's example failed after a pause |
| [1122](1122-default-budget-exceeds-a-limit.md) | 2 | The default budget exceeded a limit that containers shared, or Slurm's, and ranks were killed |
| [1123](1123-wide-node-shrinks-store-in-silence.md) | 3 | One node with more ranks shrank the store to a third, and nothing said so |
| [1124](1124-spreadsheet-cells-are-misread.md) | 1 | A line break, `#` or apostrophe in a table's cell changed its hosts or domains |
| [1140](1140-slow-sync-loses-snapshot.md) | 1 | On a disk that was slow but never stopped, a job closed without its last snapshot |
| [1141](1141-one-slow-file-restarts-snapshot.md) | 2 | One slow file made the whole snapshot begin again each minute |
| [1142](1142-restarting-saver.md) | 1 | While rank 0 kept restarting, the job saved nothing and logged no failure |
| [1143](1143-thread-limit-loses-snapshot.md) | 1 | A rank at its limit of threads cost the job its last snapshot |
| [1144](1144-whole-snapshot-reported-failed.md) | 3 | A whole snapshot was reported as failed if its directory could not be listed |
| [1145](1145-status-hides-failing-saves.md) | 3 | `status` said that all was well while every save failed or hung |
| [1146](1146-savers-undo-each-other.md) | 1 | The saver and its deputy could end each other's save |
| [1147](1147-cyclic-job-has-two-rank-numbers.md) | 1 | With `--distribution=cyclic`, `launch` gave processes other ranks than MPI's |
| [1148](1148-launch-drops-cpus-per-task.md) | 3 | Under Slurm 22.05, `launch` bound each rank to one core despite `--cpus-per-task` |
| [1149](1149-nprocs-counts-spares.md) | 3 | `SLURM_NPROCS` counted the tasks of spares |
| [1150](1150-ranks-reread-scripts-input.md) | 1 | Ranks got the input that the batch script had already read |
| [1151](1151-early-death-strands-ranks.md) | 2 | Under `launch`, a store that died in its first second could wait for ever for a rank that had left |
| [1170](1170-cut-off-guests-fail-a-task.md) | 3 | Guests that were only cut off counted as crashed, and failed an innocent task |
| [1171](1171-slow-crash-gets-a-third-owner.md) | 3 | A bad task got a third owner if its second was silent before it was found dead |
| [1200](1200-second-try-waits-for-silent-ranks.md) | 3 | A crash soon after a silence stopped its ledger task for up to 30 s |
| [1201](1201-recover-succeeds-before-ranges-serve.md) | 1 | `recover` exited with 0 though ranges did not serve |
| [1202](1202-healthy-rank-never-proves-its-speed.md) | 3 | A healthy rank stays suspended, as its proof of speed never completes |
| [1220](1220-missing-keys-fail-a-batch.md) | 3 | Gets of keys that a filler lacks made the rest of their batch fail |
| [1221](1221-array-beside-lost-keys-stays-unknown.md) | 2 | Beside lost keys, `put_array` and `erase_array` ended `Unknown` at every repeat |
| [1222](1222-down-range-fails-a-guests-batch.md) | 3 | Calls for a range that is down make the rest of a guest's batch fail |
| [1223](1223-reset-forgets-write-of-surviving-key.md) | 3 | A reset that keeps a key still forgets its writes that are under way |
| [1224](1224-missing-keys-hold-up-other-calls.md) | 3 | Calls on keys that a filler lacks hold up a guest's other calls, and the rest of a batch of writes |
| [1250](1250-gathered-get-lost-to-new-generation.md) | 3 | A get that its primary was gathering was dropped by a new generation |
| [1251](1251-keepers-fill-a-slow-coders-link.md) | 3 | A slow node that wrote coded blocks nearly doubled the time of everybody's checkpoint |
| [1252](1252-one-coders-backlog-idles-all-links.md) | 3 | Under a lasting overload of coded puts most links idled |
| [1253](1253-rewrites-starve-copies.md) | 3 | Paced rewrites of coded blocks starved the copies of ranges |
| [1254](1254-bulk-links-close-contacts.md) | 3 | A burst of blocks closed a rank's links to its contacts |
| [1255](1255-old-denial-makes-block-lost.md) | 1 | A coded block was called lost on the word of a keeper that had got its fragment since |
| [1270](1270-even-job-called-uneven.md) | 3 | `open` told a job of equal nodes to make its nodes equal |
| [1271](1271-lost-message-closes-a-small-window.md) | 3 | One lost message made a get fail on an idle network |
| [1272](1272-rewrite-waits-for-leavers.md) | 2 | A rewrite waited for ever for keepers that had begun to leave |
| [1290](1290-lossy-machine-found-late.md) | 3 | 1290: A machine that keeps dropping packets is often found late |
| [1291](1291-council-prepares-for-ever.md) | 2 | A council kept preparing, and decided nothing |
| [1310](1310-reseating-floods-full-links.md) | 3 | A chassis that left or returned to full links stalled keys for seconds |
| [1311](1311-speed-judged-on-wrong-readings.md) | 3 | A busy node was suspended as slow before its work had been measured |
| [1330](1330-large-calls-wait-for-repair.md) | 2 | Large calls waited for seconds, or starved, during repair |
| [1331](1331-blocks-give-way-to-others-delay.md) | 3 | On busy processors a lone block of 8 MiB ran out of time on idle links |
| [1332](1332-slow-path-is-tested-for-ever.md) | 3 | The two ends of a slow path tested each other for ever |
| [1333](1333-ranks-pull-a-block-from-each-other.md) | 3 | Two ranks pulled a block from each other until its call failed |
| [1350](1350-repeated-range-never-ends.md) | 3 | A large range on a slow link never arrived, however often it was repeated |
| [1390](1390-du-shows-internal-names.md) | 3 | `du` printed the library's own key names |
| [1391](1391-metrics-fail-promtool.md) | 3 | The Prometheus output failed `promtool`'s check |
| [1392](1392-traces-misname-operations.md) | 3 | Histories and traces gave some operations the wrong name |
| [1410](1410-cleared-folder-mixes-stages.md) | 1 | If the job's folders were cleared, a requeued stage resumed from another store's snapshot |
| [1411](1411-launch-loads-srun-step.md) | 1 | A requeued launch started from the snapshot of an `srun` step |
| [1412](1412-restart-loads-earlier-stage.md) | 1 | Restarted ranks with no job on record resumed from an earlier stage's snapshot |
| [1413](1413-owner-is-still-inferred.md) | 1 | A store that recorded no stage could still be taken for another of its batch job |
| [1430](1430-orderly-end-drops-background-put.md) | 1 | A model that ended without `close` lost its last background put, and exited with 0 |
| [1431](1431-range-of-large-array-is-its-head.md) | 1 | `get_range` and `holdfast get` gave the head of an array above 8 MiB as its data |
| [1432](1432-follower-carries-on-in-new-log.md) | 1 | A follower of an erased log could carry on in the next log of that name, and miss its first records |
| [1433](1433-read-of-erased-log-is-empty.md) | 1 | Python's `log.read(position)` gave nothing, and not `Lost`, once the log had been erased |
| [1434](1434-follower-sleeps-through-erase.md) | 3 | A follower that waits at a log's end does not hear that the log has been erased |
| [1435](1435-read-only-handle-ignores-retry-for.md) | 3 | Through a read-only handle, `stat` and the ensemble calls ignored `retry_for` |
| [1436](1436-get-fields-fails-if-step-is-saved-again.md) | 3 | `get_fields` raised `InvalidArgument` if the step was saved again meanwhile with other fields |
| [1437](1437-get-file-drops-link-and-mode.md) | 3 | `get_file` replaced a link whose file did not exist, and applied the umask to a file that did |
| [1438](1438-many-background-puts-are-refused.md) | 3 | While 64 handles have background puts under way, another's is refused despite `retry_for` |
| [1460](1460-lost-block-comes-back.md) | 1 | A coded block that had been called `Lost` could be read again later |
| [1461](1461-cut-off-writer-changes-coder.md) | 3 | A large put from a rank that kept being cut off never ended once blocks were coded |
| [1462](1462-full-keepers-stay-unsafe.md) | 2 | A full store that lost a domain stayed unsafe after the domain was back |
| [1463](1463-lost-blocks-go-unreported.md) | 3 | Alerts, snapshots and the chaos report knew nothing of lost or unsafe blocks |
| [1464](1464-filler-acknowledges-unsafe-block.md) | 1 | A primary that was still being filled acknowledged a coded put that had no fragment to spare |
| [1465](1465-restarts-wait-for-a-filler.md) | 2 | Restarts in a coded job waited for `recover`, though no key was lost |
| [1480](1480-waiting-rank-is-suspended.md) | 3 | A rank that waited for a processor was suspended for silence |
| [1481](1481-blocks-crowd-out-small-calls.md) | 3 | On busy processors, bursts and rewrites stalled small calls for up to 7 s |
| [1520](1520-lossy-nodes-stay-on-crowded-cores.md) | 2 | 1520: On crowded cores, nodes that lost 30% of their packets stayed in |
| [1521](1521-healthy-node-blamed-for-the-network.md) | 3 | 1521: A healthy node was suspended for a fault of the whole network |
| [1540](1540-submit-with-retry-for-waits-out-outage.md) | 3 | With `retry_for`, a long asynchronous batch did not return during an outage |
| [1560](1560-given-up-ranks-are-revived.md) | 3 | One rank's failure started again all the others, though each had been given up |
| [1600](1600-cut-primary-cannot-gather.md) | 2 | Coded blocks stayed unreadable while their primary was cut off from many keepers |
| [1602](1602-caller-sleeps-through-due-work.md) | 3 | A caller that ran the loop slept through work that was due |
| [1640](1640-slow-node-returns-by-luck-of-controls.md) | 3 | A node that was still slow returned, if only one of its controls was fast |
| [1700](1700-links-to-replaced-processes-stay-open.md) | 3 | Links to processes that lost power were never closed |
| [1720](1720-hot-block-get-times-out.md) | 3 | A get of a hot block sometimes timed out in a healthy job |
| [1740](1740-no-witness-among-the-ranks-that-are-up.md) | 2 | A small job stayed down after two crashes, as its other survivors were suspended |
| [1741](1741-one-examiner-keeps-a-rank-out.md) | 3 | One examiner that always failed a healthy rank kept it suspended |
| [1742](1742-recovery-revives-an-ended-job.md) | 2 | A recovery revived a job that had already ended on some ranks |
| [1743](1743-answers-go-to-a-dropped-connection.md) | 3 | Long after a firewall had reset a rank's connections, answers to it were lost on them |
| [1744](1744-get-crawls-after-slow-links-heal.md) | 3 | A large get can time out some seconds after slow links have healed |
| [1745](1745-thin-list-waits-for-a-silent-rank.md) | 3 | A list below the floor waited 30 s for a silent rank |
| [1746](1746-simulated-rank-keeps-its-old-link.md) | 3 | A simulated rank that restarted on another node kept its old node's link |
| [1747](1747-two-false-alarms-of-the-search.md) | 3 | Two checks of the seed search objected to correct behaviour |
| [1800](1800-lossy-nodes-accuse-a-sound-one.md) | 3 | 1800: Two lossy nodes had a sound one suspended |
| [1820](1820-first-blocks-wait-for-unknown-room.md) | 3 | The first blocks of a range waited for each other, though there was room for all |
| [1821](1821-keeper-is-late-by-an-empty-window.md) | 3 | Gets on full links threw away fragments that had nearly arrived |
| [1825](1825-detour-is-cut-too.md) | 3 | A rank that was cut off from many nodes kept taking a detour that was cut too |
| [1850](1850-first-store-prunes-jobs-snapshot.md) | 1 | After a requeue, a store that was opened before the job's loaded its snapshot, and pruned it |
| [1851](1851-first-store-prunes-chains-snapshot.md) | 3 | In a chain, a store that is opened before the job's can make the job's `open` fail after a requeue |
| [1852](1852-short-queue-suspends-half-speed-machine.md) | 3 | A machine of half speed is suspended if its queue is short |
| [1853](1853-silence-during-forced-drain.md) | 3 | If a chassis falls silent during a forced drain, ranges stop |
| [1856](1856-launch-is-killed-before-its-note.md) | 3 | A requeued launch refused the snapshot that its own ranks had saved in a container |
| [1857](1857-two-slow-nodes-hold-both-places.md) | 3 | Two slow nodes kept all other writers of blocks out of a range |
| [1900](1900-starved-machine-stays.md) | 2 | 1900: A machine that other programs starved stayed in |
| [1950](1950-guest-gives-up-too-late.md) | 3 | A guest on a busy machine ended calls after 2 s |
| [1951](1951-visitors-backlog-stalls-its-gateway.md) | 3 | A returning guest's backlog stalled its new gateway's own calls |
| [1954](1954-slowest-crew-collapses.md) | 2 | In a large job, the slowest crew stopped all writers |
| [1955](1955-attach-gives-up-early.md) | 3 | `attach` gave up after 2 s, whatever its timeout |
| [1957](1957-demo-does-not-wait-for-its-ranks.md) | 3 | The demo could fail before its ranks had started |
| [2001](2001-last-snapshot-ignores-returned-holder.md) | 1 | A job loses one domain, and then its whole last snapshot, though a rank that runs has the keys |
| [2002](2002-leavers-ignore-returned-holder.md) | 1 | In a job of three domains, two crashes cost the whole last snapshot, if its ranks end by `leave` |
| [2003](2003-last-snapshot-forgets-paused-holders.md) | 1 | One crash costs a job its whole last snapshot, though two holders that run have every key |
| [2005](2005-launch-kills-cut-off-keepers-of-blocks.md) | 1 | Under `holdfast launch`, a network cut of 40 s loses every coded block for good, though nothing crashed |
| [2006](2006-programs-own-gf-mul-spoils-parity.md) | 1 | A program that has a function of its own named `gf_mul` stores blocks that one crash destroys |
| [2007](2007-slow-bad-task-takes-the-store.md) | 1 | One ledger task that outlasts its lease and then crashes its owner kills every rank |
| [2008](2008-same-address-replaces-last-copy.md) | 1 | A restart on another machine with its predecessor's address replaces a cut-off rank that has the last copy |
| [2009](2009-status-exits-0-while-blocks-are-lost.md) | 1 | `holdfast status` prints LOST or UNAVAILABLE for coded blocks, and exits with 0 |
| [2010](2010-reset-of-blocks-leaves-broken-steps-and-tasks.md) | 1 | After `recover --reset-lost` erases lost blocks, resume names a broken step for ever, and ledgers redo nothing |
| [2011](2011-reset-drops-paused-copies.md) | 1 | After `recover --reset-lost`, one crash loses keys that were acknowledged on three nodes |
| [2012](2012-reset-erases-rewritten-block.md) | 1 | `recover --reset-lost` erases a block that has survived, and that a get has just returned |
| [2013](2013-two-busy-nodes-stop-repair-of-blocks.md) | 2 | While two nodes keep putting blocks in a range, its other blocks are never repaired, and the next fault loses them |
| [2015](2015-rolling-deaths-leave-blocks-lost.md) | 2 | If all ranks of a coded job die in turn, and are restarted, the job is LOST and never resumes |
| [2016](2016-ensemble-with-lost-blocks-is-never-requeued.md) | 2 | An ensemble with `--requeue` that has lost nodes and blocks is never requeued, and idles on its nodes |
| [2017](2017-doomed-snapshot-keeps-blocks-unsafe.md) | 2 | After the loss of a domain, a snapshot that can no longer succeed keeps blocks unsafe and keys unwritable |
| [2018](2018-leavers-hide-failed-last-save.md) | 1 | If its ranks end by `leave`, or by an exit with the store open, a job whose last snapshot fails exits with 0 |
| [2019](2019-stop-from-login-node-hides-failed-last-save.md) | 1 | From a login node, `holdfast serve --stop` exits with 0, in silence, though the last snapshot failed |
| [2020](2020-second-stop-hides-failed-last-save.md) | 1 | `holdfast serve --stop` exits with 0, in silence, for a job that has closed without its last snapshot |
| [2021](2021-run-succeeds-though-store-was-killed.md) | 1 | `holdfast run` exits with 0 though every rank of the store was killed, and its data is lost |
| [2022](2022-replaced-member-runs-on-after-cut.md) | 1 | A member whose node was cut off runs on beside its successor, and the job ends with its old state and code 0 |
| [2023](2023-break-from-generator-drops-background-put.md) | 1 | A `break` out of a generator that holds the store drops the last background put, and the exit code is 0 |
| [2024](2024-handled-error-drops-background-put-at-exit.md) | 1 | A Python program that ends well drops its last background put, if an exception was handled earlier |
| [2025](2025-drained-rank-exits-0-after-failed-put.md) | 1 | In a job that saves snapshots, a drained rank whose last background put has failed ends with 0, and prints nothing |
| [2026](2026-child-that-leaves-exits-0-after-failed-put.md) | 1 | A child of `multiprocessing` whose background put has failed calls `leave`, and exits with 0 |
| [2027](2027-exit-from-handler-drops-background-put.md) | 1 | exit(0) from a signal handler loses a background put in silence, if the thread was in a wait |
| [2028](2028-quick-exit-drops-background-put.md) | 1 | A program that ends with quick_exit(0) loses its background put, prints nothing and exits with 0 |
| [2029](2029-timed-out-close-hides-failed-background-put.md) | 1 | A background put fails, `close` times out on the other ranks, and nothing ever tells of the put |
| [2030](2030-named-snapshot-is-ignored-by-restore.md) | 1 | A job starts empty from a directory whose snapshot was saved under a name of the operator's |
| [2031](2031-paused-job-loses-its-series.md) | 1 | A job that is paused for over 5 s counts as ended, so a second store is let into its series of snapshots |
| [2032](2032-requeued-launch-starts-empty.md) | 1 | After a requeue, `launch` says that it is resuming, yet its only store opens empty, and the job exits with 0 |
| [2033](2033-second-store-ignores-its-own-snapshot.md) | 1 | A second store opens empty, with no error, although HOLDFAST_RESTORE names a snapshot that this store itself saved |
| [2034](2034-second-job-takes-live-jobs-directory.md) | 1 | A job that is launched just after `holdfast.job` was deleted takes the directory of a job that still runs, for good |
| [2035](2035-slow-save-is-cut-short-by-killwait.md) | 1 | When the batch node is set down and the save outlasts `KillWait`, the job resumes from an older snapshot and exits with 0 |
| [2036](2036-closed-guest-keeps-its-task.md) | 2 | A guest that claims a task and then closes keeps it for the whole lease |
| [2037](2037-forked-process-1-hangs-at-exit.md) | 2 | A rank's forked child hangs when it exits, if both are process 1 of their PID namespaces |
| [2038](2038-guest-of-killed-job-misses-end-if-port-is-reused.md) | 2 | A guest of a killed job never gets `Closed` while another program listens on one rank's old port |
| [2039](2039-wait-is-ok-for-dropped-background-put.md) | 3 | `wait()` is OK for a background put that stored nothing, if its handle has resumed since |
| [2040](2040-snapshot-reader-falls-back-in-silence.md) | 3 | `get`, `scan` and `du --snapshot SERIES` answer from an older snapshot, and do not say so |
| [2041](2041-sigterm-during-stop-fails-saved-servers.md) | 3 | A SIGTERM while servers write their last snapshot makes all of them fail, though the snapshot is saved |
| [2042](2042-status-watch-ends-at-a-pause.md) | 3 | `holdfast status --watch` and `holdfast top` exit with 1 when the job is silent for 2 s |
| [2043](2043-zarr-writes-after-rank-is-replaced.md) | 1 | A process that was paused and replaced wakes, and overwrites its successor's Zarr chunk with OK |
| [2044](2044-lower-steps-are-dropped-with-ok.md) | 1 | Puts of steps below the kept ones are OK, and are erased before they return |
| [2045](2045-later-save-is-taken-for-a-repeat.md) | 1 | A step is saved a second time, and all its puts are OK, but readers still get the first save |
| [2046](2046-old-claim-finishes-task-of-new-ledger.md) | 1 | A claim on an erased ledger finishes the task of a new ledger of that name, with the old result |
| [2047](2047-finish-is-true-in-two-stores.md) | 1 | A ledger's `finish` is true twice for one task |
| [2048](2048-renew-through-second-handle-denies-claim.md) | 1 | `renew` of a claim that stands, through another handle of the same ledger and store, is OK with 0, which means "taken over or finished" |
| [2049](2049-cpp-stream-repeats-record-after-break.md) | 1 | C++: after a `break`, the next loop over a log's or a ledger's `RecordStream` gives the last record again |
| [2050](2050-range-from-end-of-array-gives-its-head.md) | 1 | `get_range` from the end of a small array gives bytes of the library's own head |
| [2051](2051-list-of-64-bit-ints-is-saved-rounded.md) | 1 | A list of 64-bit integers is saved with OK, and comes back as other numbers |
| [2052](2052-dask-masked-array-loses-its-mask.md) | 1 | A masked Dask array is stored with OK, and its masked elements come back as data |
| [2053](2053-wrapped-buffer-escapes-field-and-mask-checks.md) | 1 | An array inside a wrapper escapes the checks for masks, hidden fields and pointers |
| [2054](2054-put-many-of-lazy-subclass-stores-last-value.md) | 1 | `put_many` of a dict or list subclass that makes its values on demand, in one buffer, stores the last value under every key, and gives a version for each |
| [2055](2055-cpp-field-of-char-array-is-cut-short.md) | 1 | C++: Fields::add_bytes of a character array saves only the bytes before its first NUL, with OK |
| [2056](2056-file-of-unknown-size-is-saved-empty.md) | 1 | A file whose size the system gives as 0, though it has contents, is saved as 0 bytes with OK |
| [2057](2057-get-file-misses-file-without-name.md) | 1 | `get_file` says that it has replaced a file, and leaves it as it was, if the file has no name |
| [2058](2058-put-stores-other-value-of-same-hash.md) | 1 | A put ends OK but stores an earlier put's bytes, if the two have the same size and XXH3-64 |
| [2059](2059-get-file-kills-rank-under-file-size-limit.md) | 2 | `get_file` of a field that is larger than `ulimit -f` kills the rank, and leaves a hidden file behind |
| [2060](2060-ctrl-c-does-not-end-zarr-write.md) | 2 | After Ctrl-C in a Zarr write during an outage, the process lives on for a minute or more |
| [2061](2061-fortran-huge-timeout-traps-overflow.md) | 2 | Fortran: `timeout=huge(1d0)` kills the rank with SIGFPE under -fdefault-real-8 -ffpe-trap=overflow |
| [2062](2062-zarr-writes-after-handle-is-closed.md) | 3 | A Zarr store goes on writing, with OK, after the guest or confined handle that made it is closed |
| [2063](2063-zarr-fails-on-rank-without-directory.md) | 3 | In a job that was opened from an MPI communicator, with no directory, a rank's Zarr store fails at its first call |
| [2064](2064-zarr-misses-job-behind-link-and-dots.md) | 3 | A Zarr store looks for its job in another directory than its handle did, if the path has `link/..` |
| [2065](2065-zarr-first-call-gives-up-after-5-s.md) | 3 | A Zarr store's first call in a process gives up after 5 s of an outage, though it has 60 s |
| [2066](2066-making-zarr-store-gives-up-after-2-s.md) | 3 | On a guest with no `retry_for`, `store.zarr(path)` ends Unavailable after 2 s of an outage, where the Zarr store's calls have 60 s |
| [2067](2067-zarr-counts-neighbours-chunks.md) | 3 | Zarr's array "u" also counts the chunks of "u10" |
| [2068](2068-zarr-3-1-2-cannot-make-store.md) | 3 | With Zarr 3.1.2, `store.zarr` raises TypeError, so no Zarr store can be made at all |
| [2069](2069-drained-owners-fail-a-task.md) | 3 | A sound task is set aside as failed after two of its owners were drained, and restarted on spares |
| [2070](2070-short-cut-of-guests-fails-a-task.md) | 3 | With max_crashes=1, a sound task is set aside as failed after its owner, a guest, was cut off for 1 to 4 s while it waited for the task's input |
| [2071](2071-interrupted-write-has-happened.md) | 3 | In C, `put_array`, `erase_array` and a log's `append` end INTERRUPTED, though their write takes effect |
| [2072](2072-interrupted-put-array-keeps-its-chunks.md) | 3 | A large `put_array` that a signal interrupts leaves its chunks in the store for a minute |
| [2073](2073-erase-of-librarys-key-is-not-refused.md) | 3 | `erase` accepts the library's own keys, and so damages a log, checkpoint or ledger |
| [2074](2074-dtype-of-other-byte-order-is-ignored.md) | 3 | `get_array(key, dtype=">f8")` gives little-endian elements with OK: neither that type, nor a refusal |
| [2075](2075-slice-of-field-moves-whole-field.md) | 3 | Reading one column of a checkpoint's field, 16 KB of 32 MB, moves the whole field over the network |
| [2076](2076-busy-gateway-voids-guests-ticket.md) | 3 | At a gateway with 930 guests, a ticket is void after 100 more writing guests, not about 1,000 |
| [2077](2077-put-command-gives-up-before-30-s.md) | 3 | `holdfast put` exits with 4, "the write may have happened", after 26 s instead of 30 |
| [2078](2078-two-keys-are-shown-alike.md) | 3 | `scan` prints one text for two different keys, and `status --prometheus` gives them one series twice |
| [2079](2079-dead-ranks-port-opens-job-to-other-user.md) | 2 | Another local user who listens on a dead rank's old port is admitted to the job as a guest |
| [2080](2080-libraries-come-from-working-directory.md) | 2 | The built command, library and Python module load libraries from the working directory |
| [2081](2081-board-is-handed-to-unmapped-user.md) | 2 | A rank that runs as `nobody` in a user namespace hands its board to any other local user |
| [2082](2082-other-user-stalls-rank-at-board-socket.md) | 2 | Another local user stalls a rank by connecting to its board's socket again and again |
| [2083](2083-other-user-hides-running-launch.md) | 3 | Another user's connections make a running `launch` pass for gone, so that a second runs beside it |
| [2084](2084-cut-link-fills-keeper.md) | 2 | With one link cut, a keeper of fragments grows without bound while blocks are overwritten |
| [2085](2085-cut-link-makes-coded-store-full.md) | 2 | With one link cut, an empty store refuses puts, for as long as the cut lasts |
| [2086](2086-cut-link-after-lost-domain-keeps-blocks-unreadable.md) | 2 | After the loss of a domain, one cut link keeps blocks unreadable for as long as it lasts |
| [2087](2087-cut-link-keeps-returned-holder-out.md) | 2 | One cut link keeps a range's only whole copy out of use, though all other nodes reach its holder |
| [2088](2088-cut-link-hangs-drain.md) | 2 | With one link cut between two nodes, which all others reach, `holdfast drain` of one never ends |
| [2089](2089-cut-link-hangs-leave.md) | 2 | With one link cut between two nodes, which all others reach, `leave` on one of them never returns |
| [2090](2090-suspended-rank-cannot-leave.md) | 2 | A rank that is suspended for one cut link never returns from `leave`, with nothing to hand over |
| [2091](2091-large-cut-fails-medium-gets.md) | 2 | If one link drops large packets, a reader's gets of 32 to 128 KiB fail for as long as that lasts |
| [2092](2092-link-that-drops-fragments-fails-calls.md) | 3 | One link that drops large packets makes calls on coded blocks fail for as long as it lasts, on all ranks |
| [2093](2093-cut-link-fails-suspended-ranks-blocks.md) | 3 | A rank that is suspended for one cut link soon fails most of its gets of blocks from the other end |
| [2094](2094-cut-links-rewrite-blocks-for-ever.md) | 3 | With a primary cut off from two keepers, an idle job rewrites that primary's blocks every 10 s, for ever |
| [2095](2095-snapshot-doubles-coded-memory.md) | 1 | Blocks that are overwritten while a snapshot is saved take every rank far past its budget |
| [2096](2096-planned-store-is-full-after-two-crashes.md) | 2 | A store with the memory that `holdfast plan` sets is Full, and stays unsafe, after two node crashes |
| [2097](2097-store-stays-full-after-a-pause.md) | 2 | After one node's pause, a store refuses all new keys for good, though its data has not grown and all ranks are up |
| [2098](2098-gateway-keeps-each-guests-puts.md) | 2 | A gateway keeps the last large puts of each of its guests for 30 s, far beyond its budget |
| [2100](2100-dead-guests-call-keeps-gateways-room.md) | 2 | A killed guest's put keeps its gateway's room while its range is down, which shuts out the other guests |
| [2101](2101-snapshot-makes-coded-store-full.md) | 3 | Puts that fit without a snapshot end Full while one is being saved |
| [2102](2102-full-coded-restore-fails-if-rank-dies.md) | 3 | The restore of a rather full store of coded blocks fails on every rank if one rank dies during it |
| [2104](2104-coded-writer-gets-full-with-room-to-spare.md) | 3 | A checkpoint writer that is one step ahead gets Full, though the store has room for four more steps |
| [2105](2105-woken-keeper-makes-empty-store-full.md) | 3 | After a pause of two ranks, puts of blocks end Full in a store that is nearly empty |
| [2106](2106-small-limit-gives-store-half-of-memory.md) | 3 | With many ranks on a node, the store's default budget is half of the job's memory, not a quarter |
| [2107](2107-copy-of-part-is-never-given-back.md) | 3 | After `put_fields` has returned, the process keeps the part's size in memory for good, also after close |
| [2108](2108-forked-guest-never-frees-memory.md) | 3 | A guest that is opened in a rank's forked child never gives back the memory of its values |
| [2109](2109-dead-writers-keep-range-from-blocks.md) | 2 | After 5% of the nodes lose power, a range that lost no holder takes no block for about 50 s |
| [2110](2110-two-busy-nodes-starve-other-writers.md) | 2 | With no fault, two nodes that keep putting blocks in one range shut all other writers out of it for good |
| [2111](2111-put-hangs-when-other-ranks-finish.md) | 2 | With no failure, a block's put that has taken effect is not answered if other ranks finish meanwhile |
| [2113](2113-returning-chassis-takes-down-survivors.md) | 2 | When a chassis returns after a cut, the other chassis lose nearly all of their calls for 15 s |
| [2115](2115-flood-of-hot-key-starves-repeated-put.md) | 2 | Beside a flood of writes to two hot keys, a put that is repeated at once fails for over 30 s |
| [2116](2116-many-new-keys-silence-fillers.md) | 2 | Healthy ranks fall silent, one after the other, if many keys were written while they were fillers |
| [2118](2118-two-slow-writers-shut-range-for-long.md) | 3 | Two writers on slow links keep all other blocks out of a range for as long as their own take: 20 s here |
| [2120](2120-stranger-relays-rendezvous.md) | 2 | A stranger who had the rendezvous port before rank 0 was admitted to the start |
| [2121](2121-restart-declares-neighbour-gone.md) | 1 | A restart with a cut-off machine's address declared that machine's other ranks gone |
| [2122](2122-programs-yaml-cpp-reads-topology.md) | 3 | A program's own yaml-cpp would read topology files for the library |
| [2125](2125-damage-in-memory-goes-unseen.md) | 1 | A slice returns bytes that were damaged in memory, and a damaged fragment counts as safe |
| [2130](2130-joiner-without-memory-stops-range.md) | 2 | A new member that has no memory for a block keeps its range down for good |
| [2150](2150-second-tries-crash-needed-keepers.md) | 1 | The ledger's second tries crashed ranks whose fragments were needed |
| [2170](2170-late-thread-of-child-drops-background-put.md) | 1 | A thread that outlasts a child's `run` drops its background put, and the child exits with 0 |
| [2171](2171-last-threads-end-leaves-process-hanging.md) | 2 | A program whose main thread ends by `pthread_exit` never exits while a store is open |
| [2172](2172-close-in-pythons-exit-handler-exits-0.md) | 1 | A `close` that fails in one of Python's exit handlers leaves the exit code at 0 |
| [2173](2173-exit-256-hides-dropped-put.md) | 1 | `exit(256)` drops a background put, and the exit code is 0 |
| [2174](2174-store-of-childs-finalizer-hides-failed-put.md) | 1 | A store that a child's finalizer opens exits with 0 after a failed put |
| [2190](2190-failed-put-stands-for-one-of-same-hash.md) | 1 | After a failed put, one of other bytes with the same hash stores the first one's |
| [2191](2191-chunk-stands-for-one-of-same-hash.md) | 1 | A large `put_array` keeps a failed put's chunks that differ, and have the same hash |
| [2192](2192-write-of-same-hash-is-taken-for-repeat.md) | 1 | After a failed append or checkpoint put, one of other bytes with the same hash is dropped |
| [2193](2193-failed-append-hides-one-to-next-log.md) | 1 | A failed append hides the same record's append to the next log of that name |
| [2194](2194-loser-overwrites-large-result.md) | 1 | Of two stores that finish one claim, the loser's large result may stay |
| [2195](2195-old-handle-works-on-next-ledger.md) | 1 | The handle of an erased ledger claims, marks, reads and retires the next one of its name |
| [2196](2196-old-handle-works-on-next-ledger-after-reset.md) | 1 | After a reset, the handle of an erased ledger still works on the next one of its name |
| [2210](2210-two-slow-keepers-make-every-put-late.md) | 3 | Two keepers on slow links make every large put of their crew late |
| [2230](2230-numpy-true-as-index-reads-row-1.md) | 1 | An index of `numpy.True_` reads row 1 |
| [2231](2231-chunk-lost-to-reset-reads-as-fill-value.md) | 1 | A Zarr chunk that `recover --reset-lost` erased reads as the fill value |
| [2232](2232-lazy-rows-store-the-last-row.md) | 1 | A sequence that gives its rows in one buffer is stored with the last row in every place |
| [2233](2233-get-file-misses-open-file-with-name.md) | 1 | `get_file` to /dev/fd/N leaves that path as it was, also if the file has a name |
| [2234](2234-copy-of-zarr-store-outlives-its-handle.md) | 3 | A copy of a Zarr store writes after its handle has closed, in the same process |
| [2235](2235-complex-int128-passes-for-long-double.md) | 1 | C++: an array of `complex<__int128>` passes for `complex<long double>` |
| [2270](2270-broken-step-evicts-intact-one-before-reset.md) | 1 | Between a loss and its reset, a step that has lost a part pushes out an intact one |
| [2300](2300-guest-stays-with-two-cut-off-nodes.md) | 2 | A guest stays for good with a gateway that is cut off together with another node |
| [2301](2301-guest-stays-with-suspended-gateway.md) | 2 | A guest stays for good with a suspended gateway whose path drops large packets |
| [2302](2302-guests-scan-floods-its-link.md) | 2 | A guest's scan floods its own link, crawls, and makes its small calls fail |
| [2303](2303-closed-guests-results-pile-up.md) | 3 | Ranks keep the results of each closed guest's last writes, far beyond their budget |
| [2304](2304-dead-guests-put-overwrites-its-restart.md) | 1 | A dead guest's put takes effect long afterwards, over what its restart has saved |
| [2306](2306-restart-makes-uneven-store-full.md) | 3 | After a restart, puts of blocks end `Full` in a nearly empty job with two large nodes |
| [2307](2307-powerless-guests-waits-stay.md) | 3 | The waits of guests whose host lost power stay at their gateway for good |
| [2330](2330-late-followers-never-read-log.md) | 2 | Followers that are far behind in a log never get a record |
| [2331](2331-results-that-grow-cannot-be-read.md) | 2 | A ledger's results cannot be read if the later ones are much larger |
| [2332](2332-guest-never-reads-chunked-array.md) | 2 | A guest on a slow link never reads an array that has chunks |
| [2333](2333-two-saves-of-a-step-are-mixed.md) | 1 | A step that every writer saved twice could stay a mix of both saves |
| [2334](2334-snapshot-reader-follows-moved-link.md) | 3 | A snapshot's reader fails once the link that it was opened by is moved |
| [2335](2335-guests-repeated-append-is-doubled.md) | 1 | A guest's repeated append can put its record in the log twice |
| [2336](2336-tail-follower-carries-on-in-new-log.md) | 1 | A follower that began at a log's end carries on in the next log of that name |
| [2337](2337-exit-in-function-never-fails-a-task.md) | 3 | A task that ends Python guests by sys.exit(1) is never set aside |
| [2338](2338-paused-rank-hangs-in-erased-barrier.md) | 2 | A rank that was paused in a barrier hangs if the others have erased its prefix |
| [2360](2360-rotation-removes-other-jobs-snapshot.md) | 1 | A job removes the snapshots of unrelated jobs, if it resumes from one that was saved by hand |
| [2361](2361-snapshot-command-saves-in-live-series.md) | 1 | `holdfast snapshot` saves a job that has no series into another's, which then resumes from it |
| [2362](2362-one-failing-disk-fails-restore.md) | 2 | One node whose reads fail makes the restore fail on every rank |
| [2363](2363-one-hung-disk-fails-restore.md) | 2 | One node whose reads hang makes the restore time out on every rank |
| [2364](2364-sigterm-in-restore-hands-nothing-over.md) | 2 | Servers that get SIGTERM during a restore exit without handing over |
| [2365](2365-dns-domain-column-beats-rack.md) | 1 | A table's column of DNS domains is taken for the failure domains, so one rack loses keys |
| [2366](2366-store-with-small-rank-does-not-restore.md) | 2 | With no fault, a store of blocks does not fit its own settings again if one rank has less memory |
| [2367](2367-server-drained-in-restore-fails.md) | 3 | A server that is drained during a restore exits with 1, and names the wrong cause |
| [2400](2400-python-atexit-close-hides-failed-last-save.md) | 1 | A close in Python's atexit turns a failed save into exit code 0 |
| [2401](2401-signalled-child-drops-background-put.md) | 1 | A child whose end is interrupted by sys.exit(0) drops its background put in silence |
| [2402](2402-rendezvous-refuses-masqueraded-ranks.md) | 2 | A rendezvous refuses ranks whose connections are masqueraded |
| [2403](2403-status-watch-outlives-killed-job.md) | 2 | On another host, `status --watch` never ends if the job is killed |
| [2404](2404-ranks-as-nobody-beat-save-when-batch-node-is-set-down.md) | 2 | Ranks that run as `nobody` in a user namespace die unsaved when the batch node is set down |
| [2405](2405-other-users-lingering-socket-stops-rank.md) | 2 | Another user stops a rank by passing a lingering socket to its board's socket |
| [2406](2406-watch-takes-superseded-snapshot-for-the-last.md) | 1 | The snapshot of an abandoned close passes for the job's last one |
| [2407](2407-exit-handler-hides-failed-put.md) | 1 | Some exit handlers swallow a background put's failure, and the exit code stays 0 |
| [2408](2408-failed-loop-over-generator-never-exits.md) | 2 | A rank that fails in a loop over a generator hangs in a full store, with no traceback |
| [2409](2409-quick-exit-loses-its-status.md) | 3 | A failed background put turns any status of quick_exit into 1 |
| [2410](2410-close-after-timeout-says-drained.md) | 3 | The close after a timed-out one says that the rank was drained or replaced |
| [2411](2411-signalled-child-takes-its-copies-along.md) | 1 | A child rank whose end is interrupted by sys.exit(0) takes its copies along |
| [2412](2412-failing-guests-task-runs-too-often.md) | 3 | A task that fails its guests runs once more than `max_crashes` allows |
| [2413](2413-hidden-boot-id-hides-end-of-killed-job.md) | 3 | Where the boot ID is hidden, no exit of a rank is ever proved |
| [2414](2414-run-misjudges-store-in-other-directory.md) | 1 | `run` misjudges a store whose program chose its own directory |
| [2415](2415-status-watch-fails-for-job-that-closed-well.md) | 3 | `status --watch` sometimes fails for a job that has closed and saved |
| [2420](2420-second-tries-after-power-loss-crash-keepers.md) | 1 | After a domain has lost power, second tries crash ranks whose fragments are needed |
| [2421](2421-pauses-of-log-keepers-spoil-reserves.md) | 1 | One crash loses a range, after short pauses of the ranks that keep only its log |
| [2422](2422-task-of-two-hung-owners-is-never-taken.md) | 2 | A task whose first two owners hang is never taken over |
| [2423](2423-slow-bad-task-stops-five-nodes.md) | 2 | One bad task that outlasts its lease kills three of five nodes, and stops the store |
| [2424](2424-pause-of-keepers-fails-innocent-task.md) | 3 | A pause of some keepers fails a healthy task, whose one owner has been killed |
| [2425](2425-keeper-of-thin-log-never-leaves.md) | 2 | After one crash in a job without room, a rank that has only a range's log can never leave |
| [2426](2426-slow-bad-task-takes-both-copies.md) | 1 | In a job of two nodes, one bad task that outlasts its lease kills both holders of a range |
| [2427](2427-dropped-takeover-holds-up-next-ledger.md) | 3 | A takeover that was dropped, as `renew` said that the task was finished, holds up later ones |
| [2440](2440-paused-job-saves-over-rolled-back-series.md) | 1 | A paused job saves over its successor, if the series was rolled back |
| [2441](2441-snapshot-command-puts-old-branch-on-top.md) | 1 | `holdfast snapshot` saves a job from an old snapshot on top of a newer run's |
| [2442](2442-private-store-loads-jobs-named-snapshot.md) | 1 | A private store starts with the job's data, if the job resumes from a snapshot saved by hand |
| [2443](2443-copied-series-hides-newer-named-snapshot.md) | 1 | In a copied series, a job passes over a newer snapshot of another name without a word |
| [2444](2444-workers-outlive-erasure-of-ledger.md) | 1 | Busy workers outlive their ledger's erasure, and the next ledger of its name has their results |
| [2445](2445-retiring-after-reset-looks-like-erasure.md) | 2 | After a reset, a ledger that is retired is Lost to workers that opened it since |
| [2446](2446-column-of-node-numbers-beats-names.md) | 3 | A column of node numbers is taken for the hosts |
| [2447](2447-failed-start-fences-paused-job.md) | 1 | A job whose `open` fails takes a paused job's series for good |
| [2448](2448-respawn-passes-over-named-snapshot.md) | 3 | After all ranks have died, a job passes over its newest snapshot if the program named it |
| [2449](2449-next-job-spoils-last-save.md) | 1 | A job that starts just before another's last snapshot is done makes that fail, and starts empty |
| [2450](2450-unseen-healthy-job-loses-its-series.md) | 1 | A second job takes the series of a healthy one whose directory it cannot see |
| [2452](2452-requeue-passes-over-named-snapshot.md) | 1 | A requeued job starts empty beside a snapshot that its program has named |
| [2453](2453-repeat-of-done-finish-ends-full.md) | 3 | In a full store, the repeat of a finish that has happened ends Full |
| [2454](2454-short-timeout-never-outlasts-removed-record.md) | 3 | Once an ended job's record is removed, a start with a short timeout fails and gives no reason |
| [2460](2460-absent-shard-is-unwritable-after-reset.md) | 2 | After `recover --reset-lost`, an absent shard of an older Zarr array can never be written |
| [2461](2461-queued-writes-are-refused-for-ever.md) | 2 | A live guest whose own puts fill a slow link gets hardly any of them stored |
| [2462](2462-required-array-hides-lost-chunks.md) | 1 | If a reset takes a Zarr array's metadata, `require_array` makes its lost chunks read as the fill value |
| [2463](2463-dead-guests-block-lands-late.md) | 1 | A dead guest's block is committed long after its death, over what its restart has saved |
| [2500](2500-overwrites-overfill-restarted-rank.md) | 2 | Overwrites of blocks take a restarted rank to many times its budget, if that is smaller than the others' |
| [2501](2501-small-restart-stops-repair-of-blocks.md) | 2 | One rank that has restarted with less memory stops the repair of blocks for good |
| [2502](2502-one-slow-writer-shuts-fuller-range.md) | 3 | Where holders have little room, one writer on a slow link keeps all blocks of its size out of a range |
| [2503](2503-cut-link-fails-gets-in-safe-job.md) | 2 | With one link cut between two nodes of a large job, gets of 60 KB fail for many seconds on end |
| [2504](2504-node-without-new-links-fails-blocks.md) | 2 | In a large job, a node that takes no new connections makes calls on its large values fail for good |
| [2505](2505-snapshot-under-memory-limit-loses-blocks.md) | 1 | With no fault, a snapshot gets so many ranks killed by their memory limit that acknowledged blocks are lost |
| [2520](2520-old-reader-trims-next-log.md) | 1 | The reader of an erased log trims unread records of the next one |
| [2521](2521-slow-rank-hangs-in-erased-barrier.md) | 2 | With no failure, a rank hangs in a barrier that the others have passed and erased |
| [2522](2522-idle-workers-hear-late-of-erasure.md) | 3 | Idle workers of an erased ledger are told at a rate of one a second |
| [2523](2523-workers-outlive-erasure-of-old-ledger.md) | 1 | Workers outlive the erasure of a ledger of 0.6.0, and after a reset the next ledger has their results |
| [2524](2524-recover-makes-saved-array-unreadable.md) | 2 | After a `recover` that lost nothing, saved Zarr arrays with a chunk of fill values cannot be read |
| [2525](2525-erased-ledger-stays-over.md) | 1 | A ledger that is erased as its last task finishes stays over, and the next of its name runs nothing |
| [2526](2526-erasure-leaves-gaps-in-log.md) | 3 | A log that is erased beside appends stays, with gaps |
| [2527](2527-erasure-leaves-step-without-parts.md) | 2 | Checkpoints that are erased beside a put keep a whole step that has no parts |
| [2528](2528-two-resets-split-barrier.md) | 2 | Once resets have taken every range, barriers hang and a guest claims one task for ever |
| [2529](2529-next-ledger-is-born-retired.md) | 1 | In a job that has had a reset, the ledger after an erased one can be retired from the start |
| [2530](2530-put-across-reset-commits-lost-chunks.md) | 1 | A large `put_array` that spans a reset ends OK, and replaces a sound array with a lost one |
| [2531](2531-record-is-refused-for-good-after-reset.md) | 3 | After a reset, a process can never again append a record whose append was `Unknown` |
| [2532](2532-parts-outlive-their-lost-record.md) | 3 | If a reset takes the record of some checkpoints, their parts stay in memory for good |
| [2533](2533-results-read-beside-erasure-are-short.md) | 1 | A ledger's results that are read beside its erasure are short, with no error |
| [2534](2534-put-across-reset-is-dropped-with-ok.md) | 1 | A checkpoint's put that spans a reset discards its own step, and ends OK |
| [2535](2535-finish-is-true-twice-during-erasure.md) | 1 | While a ledger's erasure is paused, its finished tasks are claimed and finished again |
| [2540](2540-old-member-writes-into-resumed-store.md) | 1 | A member writes into the store that has gone back to a snapshot, and the job succeeds without some results |
| [2541](2541-rank-0-takes-claim-along-in-restore.md) | 1 | If rank 0 gives up during a restore, a second job takes the healthy job's series |
| [2542](2542-stop-takes-stalled-server-for-worker.md) | 1 | `serve --stop` exits with 0 before any last snapshot, if one node's file system stalls |
| [2543](2543-old-member-writes-into-next-stage.md) | 1 | A member that was replaced in one stage writes into the next stage's store |
| [2544](2544-launch-misjudges-store-in-other-directory.md) | 1 | `launch` exits with 0 for an unsaved store whose program chose its own directory |
| [2545](2545-run-overlooks-unsaved-earlier-store.md) | 1 | `run` exits with 0 though the first of two stores left no last snapshot |
| [2546](2546-named-snapshot-outranks-later-last-one.md) | 3 | A named snapshot is taken to be newer than its job's later last snapshot, which stops the chain |
| [2547](2547-watch-fails-job-that-saved-in-the-end.md) | 3 | `status --watch` exits with 3, in silence, for a job that ended with its last snapshot |
| [2548](2548-archived-series-lets-second-job-in.md) | 1 | Once a healthy job's snapshot has been moved to an archive, a second job takes its series |
| [2549](2549-long-chain-passes-for-reset.md) | 3 | After 512 runs of a chain, a Zarr array's unwritten chunks are `Lost` |
| [2550](2550-damaged-manifest-rolls-job-back.md) | 3 | One wrong bit in the newest manifest rolls a chain back |
| [2551](2551-one-crash-beside-leavers-stops-all-keys.md) | 2 | One crash while most ranks hand over stops every key, though the leavers still run |
| [2560](2560-cut-links-hang-close-without-council.md) | 2 | In a job that has lost its council, cut links keep `close` from returning |
| [2561](2561-cut-links-fail-recovery.md) | 2 | `recover` fails if a link between two survivors is cut |
| [2562](2562-cut-links-hang-last-snapshot.md) | 2 | After the loss of a domain, bad links keep a job from its last snapshot, and `close` hangs |
| [2563](2563-gather-wastes-slow-link.md) | 3 | On links of 10 Mbit/s or less, a get of a coded block can time out in an idle job |
| [2564](2564-suspended-end-tests-speed-for-ever.md) | 3 | A node that is out for a link that drops large packets has its speed tested for ever |
| [2565](2565-resetting-link-flaps-end-taken-for-dead.md) | 3 | The suspended end of a link that resets connections returns every 2 s, if it is taken for dead |
| [2566](2566-clogged-link-stops-range.md) | 2 | A link that drops large packets only towards a follower can stop a range for good |
| [2600](2600-killed-guests-results-pile-up.md) | 3 | Ranks keep the results of each killed guest's last writes, outside their budget |
| [2640](2640-slow-squeue-leaves-ending-job-unsaved.md) | 1 | A job that ends with its batch node is not saved if `squeue` is slow |
| [2660](2660-old-member-shuts-out-next-stages-member.md) | 3 | An earlier stage's member shut out the next stage's healthy one |
| [2661](2661-stop-succeeds-beside-working-rank.md) | 1 | `serve --stop` exited with 0 with nothing saved, if one rank ran a program |
| [2680](2680-two-crashes-beside-leavers.md) | 3 | Two crashes among the last three ranks that stay stop every key, though leavers still run |
| [2681](2681-once-paused-leavers-take-no-copies.md) | 3 | One crash beside leavers still stops keys, if each leaver was once suspended or restarted |
| [2701](2701-small-rank-and-small-keys-do-not-restore.md) | 2 | A store of blocks and small keys does not fit its own settings again if one rank has less memory |
| [2702](2702-primary-reads-its-damaged-value.md) | 1 | On a key's primary, a get and a large slice return bytes that were damaged in memory |
| [2703](2703-guest-misses-end-if-directory-is-moved.md) | 3 | A guest without a rank never ends `Closed` if the finished job's directory is renamed or emptied |
| [2704](2704-smaller-values-overfill-store.md) | 2 | Values that replace blocks fill a rank's whole budget, and the snapshot does not restore |
| [2705](2705-second-snapshot-stops-writes.md) | 2 | If two snapshots overlap in a rather full store, puts stop for as long as a whole save takes |
| [2720](2720-cut-link-stops-job-of-three.md) | 2 | With three nodes up, one cut link makes most keys unavailable, while `status` says SAFE |
| [2722](2722-cut-link-hangs-leave-in-job-of-four.md) | 2 | In a job of four nodes with one cut link, `leave` on the end that is up never returns |
| [2723](2723-few-good-hops-are-found-late.md) | 3 | If a node's large packets pass only within its domain, its gets fail for over 30 s |
| [2740](2740-edge-shard-is-unwritable-after-reset.md) | 2 | After a reset, an absent Zarr shard at the edge of its array can never be written |
| [2741](2741-reset-revives-erased-ledger.md) | 1 | A reset brings an erased ledger back, so the next of its name runs nothing |
| [2742](2742-old-writer-trims-next-log.md) | 1 | The writer of an erased log trims unread records of the next one |
| [2743](2743-snapshot-after-reset-has-no-ledger.md) | 3 | After a reset, the reader of a snapshot is told that a finished ledger is not there |
| [2744](2744-snapshot-beside-erasure-has-step-without-parts.md) | 2 | A snapshot that is taken beside an erasure has whole steps with no parts |
| [2760](2760-unsaved-store-elsewhere-is-overlooked.md) | 1 | `run` exits with 0 though an earlier store in its own directory left no last snapshot |
| [2761](2761-second-try-at-restore-fails-job.md) | 3 | A saved job exits with 1 if its program tried `open` again after a failed restore |
| [2762](2762-unreadable-manifest-fails-restore.md) | 2 | One node that cannot read the manifest makes the restore fail on every rank |
| [2763](2763-woken-job-has-no-claim.md) | 1 | A job that keeps its series after a pause has no claim, so the next newcomer takes it |
| [2764](2764-renamed-series-lets-second-job-in.md) | 1 | Once the snapshot directory of a healthy job has been moved, a second job takes its series |
| [2765](2765-changed-note-after-token-fails-requeue.md) | 3 | A requeued job is refused though its comment still has its token |
| [2766](2766-periodic-save-holds-up-emergency-save.md) | 1 | The save after a batch node is set down still waits for a slow disk, behind a periodic save |
| [2767](2767-eviction-leaves-one-copy.md) | 1 | `launch` evicts returned holders down to one copy, so one crash loses a range |
| [2768](2768-old-ranks-crash-costs-healthy-spare.md) | 3 | A healthy spare counts as lost when the returned node that it waits to replace crashes |
| [2800](2800-late-put-ends-tidewater-rank.md) | 2 | A rank of the Tidewater example failed if it paused just before a put |
| [2901](2901-unavailable-block-put-has-happened.md) | 1 | A block's put ends `Unavailable`, though it has happened |
| [2904](2904-shrunk-job-stays-degraded.md) | 3 | Once most ranks of most nodes have left, ranges stay short of a copy for good |
| [2920](2920-read-beside-write-of-shard-gives-other-chunk.md) | 1 | A read beside a write of the same Zarr shard gives the elements of another chunk |
| [2921](2921-failed-write-overwrites-later-one.md) | 1 | A Zarr write that has raised Full goes on, and overwrites a later write |
| [2922](2922-lost-coordinate-selects-other-step.md) | 1 | If a reset takes a coordinate's metadata, xarray selects the values of another step |
| [2923](2923-table-of-64-bit-ints-is-saved-rounded.md) | 1 | The 64-bit integers of a pandas table or masked column are saved rounded, with OK |
| [2924](2924-guests-on-full-link-keep-moving.md) | 2 | Guests that fill their link keep leaving healthy gateways, and their puts fail |
| [2925](2925-put-array-takes-end-of-job-for-outage.md) | 3 | A guest's put of a large array ends Unavailable at once when the job closes |
| [2926](2926-guest-believes-cut-off-gateway.md) | 2 | A guest that only watches the job believes a cut-off gateway for good |
| [2927](2927-snapshot-hangs-on-cut-off-gateway.md) | 2 | A guest's snapshot hangs if its gateway is cut off |
| [2928](2928-shard-with-edge-chunk-is-unwritable-after-reset.md) | 2 | After a reset, an absent Zarr shard can never be written if the array ends within one of its chunks |
| [2929](2929-outage-holds-up-zarr-reads-of-snapshot.md) | 3 | Zarr calls that wait out an outage hold up all others of their process, even on a snapshot |
| [2930](2930-get-fields-starves-beside-a-writer.md) | 3 | get_fields neither returns nor fails while a model keeps saving the same step |
| [2940](2940-crash-in-safe-job-of-leavers.md) | 1 | One crash in a `SAFE` job loses writes that leavers still hold |
| [2941](2941-dead-ranks-stop-save-of-shrinking-job.md) | 1 | After two ranks have crashed, leavers shrink a job to one node with no save |
| [2942](2942-drained-ranks-stop-hides-failed-save.md) | 1 | `serve --stop` succeeds though the last snapshot fails, if a drained rank runs it |
| [2943](2943-failed-restore-elsewhere-fails-saved-job.md) | 3 | A saved job exits with 1 if its second try at `open` used another directory |
| [2944](2944-earlier-jobs-record-hides-unsaved-store.md) | 1 | `run` exits with 0 though a store left no last snapshot, if the job before it was killed |
| [2945](2945-eviction-comes-after-spare-gave-up.md) | 2 | `launch` kills a returned rank after its spare has given up |
| [2946](2946-killed-leaver-strands-other-leavers.md) | 2 | If one leaver is killed while they wait for the save, `leave` never returns in the others |
| [2947](2947-replaced-member-stops-its-store.md) | 2 | A replaced member's `serve --stop` closes the store under its successor |
| [3000](3000-emergency-save-is-never-synced.md) | 1 | The save after a batch node is set down reported success, and was never synced |
| [3040](3040-suspended-primary-loses-rewritten-block.md) | 1 | A block is lost if its range changes while the primary has the last copy for a rewrite |
| [3060](3060-scrub-never-rests.md) | 3 | A keeper with few fragments checks them ten times a second |
| [3080](3080-fill-ends-below-floor.md) | 3 | A fill that ends just after leavers were restarted makes a list below the floor |
| [3120](3120-spares-leave-one-copy.md) | 1 | Spares replace silent holders while a range has one copy up, so one crash loses it |
| [3160](3160-group-made-after-reset-is-lost.md) | 2 | After a reset, a new Zarr group that is made as a parent is `Lost` |
| [3161](3161-read-of-one-shard-mixes-two-writes.md) | 1 | One read of a Zarr shard gives parts of two writes |
| [3162](3162-write-to-lost-shard-overwrites-later-one.md) | 1 | A Zarr write that has raised `Lost` for a shard goes on, and overwrites a later write |
| [3163](3163-array-with-axis-named-columns-is-refused.md) | 3 | `put_array` refuses an xarray variable with an axis named `columns` |
| [3164](3164-snapshot-beside-erasure-has-log-with-gaps.md) | 3 | A snapshot that is taken beside an erasure has logs with gaps |
| [3165](3165-ledger-opened-in-outage-is-lost-to-reset.md) | 1 | A ledger that was made during an outage loses all its results with its header |
| [3166](3166-masked-column-in-xarray-is-saved-rounded.md) | 1 | A masked column of 64-bit integers is saved rounded if xarray holds it |
| [3167](3167-remade-group-hides-lost-coordinate.md) | 1 | A Zarr group that is made again after a reset hides the loss of a coordinate |
| [3168](3168-resume-after-reset-waits-for-other-range.md) | 3 | After a reset, a resume waits out `retry_for` for a range that it does not need |
| [3180](3180-ousted-job-takes-archived-series.md) | 1 | A job that has lost its series takes it from a healthy later job, once the directory is moved |
| [3181](3181-second-job-takes-directory-after-first-rank-died.md) | 1 | Once a node's first rank has died, a second job on that node takes a healthy job's emptied directory |
| [3182](3182-old-member-stops-store-before-first-call.md) | 2 | An old member's `serve --stop` closes the store if its successor has yet to make a call |
| [3183](3183-rank-0-without-mount-starts-empty.md) | 1 | If rank 0's node has not mounted the series' file system, the job starts empty |
| [3184](3184-node-that-cannot-enter-snapshot-fails-restore.md) | 2 | One node that may not enter the snapshot's directory makes the restore fail on every rank |
| [3185](3185-drained-process-bars-next-job.md) | 3 | The process of a drained rank bars the next job from the removed directory of a finished one |
| [3186](3186-two-returned-holders-are-killed.md) | 1 | `launch` kills two returned holders while the third is still being copied, so one crash loses the range |
| [3200](3200-bad-node-stays-among-leavers.md) | 2 | While leavers serve on, no slow or lossy node is suspended, and puts of blocks keep failing |
| [3300](3300-safe-with-three-seats.md) | 2 | Two crashes stop a job of five nodes for good, just after a restart has made it `SAFE` |
| [3320](3320-forked-child-reads-zeros-for-results.md) | 1 | A ledger's results that a rank has read turn to zeros in its forked child |
| [3321](3321-close-cuts-erasure-of-ledger-short.md) | 3 | An `erase_prefix` that covers a ledger ends `Closed` if `close` is called while it runs |
| [3322](3322-slow-restart-file-stops-rank.md) | 2 | While `put_file` waits for the file system to open its file, the whole rank stands still |
| [3323](3323-log-reader-outlives-python-guest.md) | 3 | A Python guest or snapshot closes under the loop that reads its log |
| [3324](3324-child-hangs-if-forked-beside-attach.md) | 2 | A child that is forked while another thread has just attached hangs in `exit`, `attach` or a call |
| [3325](3325-forked-childs-barrier-hangs.md) | 3 | A forked child's `barrier` hangs, where it should end `Closed` |
| [3327](3327-python-rank-closes-under-its-guests-put.md) | 3 | At Python's exit, a rank closes the job under a background put of its own process's guest |
| [3329](3329-repeat-after-close-is-unknown-for-ever.md) | 3 | After `close`, the repeat of an `append` or a `finish` that ended `Unknown` ends `Unknown` every time |
| [3330](3330-trim-ends-closed-but-erases.md) | 3 | A log's `trim` ends `Closed`, though it has erased some of the records |
| [3340](3340-save-that-spans-reset-forgets-it.md) | 1 | A snapshot that was begun before a reset of blocks forgets the reset, so lost Zarr chunks read as fill values |
| [3341](3341-run-hangs-if-sigchld-is-ignored.md) | 2 | `run` never ends if its parent ignores SIGCHLD |
| [3342](3342-run-dies-if-rank-dies-in-outage-of-directory.md) | 1 | If one rank dies while the job's directory gives errors, `run` kills all others |
| [3343](3343-crash-beside-hung-directory-stops-ranks.md) | 2 | While the job's directory hangs, one crash stops healthy ranks, and their calls never return |
| [3344](3344-run-forgives-rank-killed-after-close.md) | 3 | `run` exits with 0 if a rank is killed after the store has closed |
| [3345](3345-hung-job-directory-stops-saves.md) | 3 | While the job's directory hangs, the job stops saving to a healthy disk |
| [3346](3346-failed-restart-kills-whole-job.md) | 1 | If `run --respawn` cannot start a rank again, it kills all others |
| [3347](3347-hung-job-directory-hides-sigterm-from-serve.md) | 2 | While the job's directory hangs, `serve` ignores SIGTERM, and the job is not saved |
| [3420](3420-add-to-damaged-counter.md) | 1 | `add` gives a wrong sum for a counter that was damaged in memory |
| [3441](3441-dropped-large-packets-cause-storm-of-speed-tests.md) | 3 | For 30 s after a link drops large packets, healthy nodes keep filling their links with tests of speed |
| [3460](3460-job-in-archive-ends-claims.md) | 1 | A healthy job never claims its moved snapshot directory again if a job starts in the archive |
| [3461](3461-unreadable-archive-ends-claims.md) | 1 | A healthy job never claims its moved snapshot directory again if it may not list the archive |
| [3462](3462-rank-0-in-other-folder-starts-empty.md) | 1 | With a relative snapshot directory, a job starts empty if rank 0's node lacks the mount |
| [3463](3463-cleared-series-fails-next-open.md) | 3 | At a rendezvous, `open` fails if rank 0 has cleared the series since it closed the last store |
| [3464](3464-requeue-hangs-on-earlier-directory.md) | 3 | Rank 0 of a requeued job never returns from `open` if the earlier run's directory hangs |
| [3465](3465-lost-marks-let-old-member-stop-store.md) | 2 | A replaced member's `serve --stop` closes the store once the job's marks have been removed |
| [3480](3480-down-range-stops-claims-of-new-ledgers.md) | 2 | While one range is down, processes with `retry_for` can claim in hardly any new ledger |
| [3481](3481-own-zarr-store-loses-the-rules-for-shards.md) | 1 | Through a program's own Zarr store, a read gives another chunk of its shard, and a lost shard cannot be written |
| [3482](3482-last-row-of-format-2-is-unwritable.md) | 3 | After a reset, a write of all of a Zarr chunk raises `Lost` if the array has format 2 and the row is given by its index |
| [3483](3483-interrupted-xarray-write-overwrites-later-one.md) | 1 | After Ctrl-C, xarray's write of a Dask array goes on, and overwrites a later write |
| [3484](3484-erasure-does-not-count-log-in-use.md) | 1 | `erase_prefix` can count a few records less than a log in use had |
| [3500](3500-full-store-never-evicts-returned-node.md) | 2 | In a full store, a returned node shuts its spare out, and the launch fails |
| [3501](3501-eviction-comes-after-spare-lost-power.md) | 2 | `launch` kills a returned rank though its spare has lost power |
| [3540](3540-zarr-store-freezes-settings-of-dask.md) | 2 | `store.zarr` imports Dask, which fails at exit or for a malformed file, and fixes its settings too early |
| [3541](3541-write-goes-on-in-dasks-given-thread-pool.md) | 1 | If Dask is given a `ThreadPool`, a Zarr write goes on after an error, and overwrites a later one |
| [3543](3543-requeued-run-saves-in-emptied-series.md) | 1 | The earlier run of a requeued job saves its old state in the series, once that is moved |
| [3544](3544-own-store-cannot-write-lost-chunk-by-index.md) | 3 | Through a program's own Zarr store, a lost chunk cannot be written by a list of indices |
| [3545](3545-large-run-counts-rank-killed-before-close.md) | 3 | `run --respawn` of over 64 ranks exits with 137 if a rank is killed while the others wait in `close` |
| [3560](3560-simulated-range-stays-short-of-a-copy.md) | 3 | The simulator demanded full copies sooner than the seed's repair rate allows |
| [3600](3600-resume-passes-over-broken-snapshot.md) | 1 | A job resumed from an older snapshot, and exited with 0, if the newest had lost a file |
| [3620](3620-cron-run-resumes-the-last-one.md) | 1 | Each run of a `scrontab` job resumed from the run before |
| [3621](3621-launch-needs-submit-dir.md) | 2 | `launch` could not start in a job that had no `SLURM_SUBMIT_DIR` |
| [3622](3622-ensemble-goes-back-unasked.md) | 1 | An ensemble whose servers had all died resumed from an older snapshot unasked |
| [3623](3623-requeued-job-goes-back-unasked.md) | 1 | A requeued job went on without acknowledged writes, and exited with 0 |
| [3640](3640-emergency-save-lacks-later-writes.md) | 1 | The save after a batch node is set down succeeds without the writes that are acknowledged after its instant |
| [3641](3641-sealed-range-acknowledges-unsaved-tail.md) | 1 | A sealed store acknowledges a write that its last snapshot lacks, if a primary returns after its range is saved |
| [3642](3642-nfs-hides-the-emergency-saves-flag.md) | 1 | On NFS, tasks do not see that the job is being saved, and let their ranks die |
| [3643](3643-nfs-stat-makes-emergency-save-wait.md) | 1 | On NFS, the emergency save waits for the server to take its files |
| [3644](3644-early-flag-ends-holds-in-emergency-save.md) | 1 | Ranks died during the emergency save if their node saw the job's end before its save |
| [3660](3660-restart-lowers-floor-unasked.md) | 1 | After a restart on a node that the job already had, writes were acknowledged on fewer nodes |
| [3680](3680-model-resumes-from-its-bad-step.md) | 1 | A model that went back past a bad checkpoint was later resumed from it |
| [3681](3681-saved-put-ends-conflict.md) | 1 | A checkpoint's put said "not saved", though a successor had resumed from its step |
| [3682](3682-repeat-joins-second-save.md) | 1 | The repeat of a failed put joined a faster writer's second save of the step |
| [3700](3700-writers-of-one-chunk-lose-updates.md) | 1 | Zarr writers that share a chunk lose acknowledged writes |
| [3701](3701-outdated-zarr-metadata-undoes-a-change.md) | 1 | A Zarr array or group with outdated metadata undoes another program's attributes or append |
| [3720](3720-retire-after-reset-retires-nothing.md) | 1 | After a reset, `retire` succeeded and the ledger's tasks were handed out again |
| [3721](3721-fortran-stores-addresses-of-components.md) | 1 | Fortran stored the address of an allocatable component |
| [3740](3740-failed-rewrite-drops-last-copy.md) | 1 | A rewrite that fails just before the view shows further deaths throws away the block's last copy |
| [3742](3742-flood-of-gets-of-hot-blocks-collapses.md) | 3 | A flood of gets of a few hundred coded blocks gets a tenth of what the links carry |
| [3760](3760-flood-of-blocks-collapses.md) | 2 | When all ranks put blocks and repeat none that fail, the job stores a fraction of what its links carry |
| [3761](3761-cut-link-stops-restart-on-routed-spare.md) | 2 | One cut link kept a rank from restarting on a spare in another subnet |
| [3762](3762-short-freezes-rewrite-all-blocks.md) | 3 | Six freezes of half a second kept three nodes out for 20 s each, and the job rewrote all its blocks |
| [3763](3763-short-freezes-starve-snapshot.md) | 3 | A snapshot never ended while some node froze for a second every few seconds |
| [3764](3764-lost-chassis-moves-all-blocks.md) | 3 | A chassis that dies and restarts makes the job send 26 times the bytes that it held |
| [3780](3780-old-retired-ledger-runs-again.md) | 1 | After a reset, a ledger that e3f1ec6 had retired ran again |
| [3781](3781-false-as-at-most-discards-all.md) | 1 | `at_most=False` discarded every step |
| [3800](3800-making-a-zarr-member-hides-a-change.md) | 1 | After it has made a member, an outdated Zarr group undoes another program's attributes |
| [3801](3801-outdated-zarr-shape-erases-appended-rows.md) | 1 | A Zarr array with an outdated shape erases rows that another program has appended |
| [3802](3802-parallel-to-zarr-gets-conflict.md) | 2 | Zarr writers get `Conflict` for metadata, though they would undo nothing |
| [3803](3803-refused-zarr-append-leaves-a-gap.md) | 2 | In format 2, a Zarr append that gets `Conflict` still adds its rows, with the fill value |
| [3820](3820-backup-gives-claim-back.md) | 1 | A backup gave an ousted job its claim back, and it saved over its successor |
| [3821](3821-restarted-job-saves-over-successor.md) | 1 | A respawned or requeued job saved over the work of a job that had run meanwhile |
| [3822](3822-sticky-series-refuses-colleague.md) | 3 | A shared snapshot directory with the sticky bit refused the next user's job |
| [3840](3840-handlers-that-end-their-ranks-leave-no-save.md) | 1 | Handlers of SIGTERM that call `_exit` or raise it again leave no emergency save |
| [3841](3841-failed-call-blocks-after-sigterm.md) | 2 | After a SIGTERM under `launch`, a call that fails does not return until the hold ends |
| [3842](3842-untraced-rank-ends-before-emergency-save.md) | 1 | Where Slurm signals the ranks itself, one that is not yet traced can end itself before the emergency save |
| [3860](3860-launch-in-ending-job-hides-lost-store.md) | 1 | A script that trapped SIGTERM made its requeued job start empty, unasked |
| [3861](3861-retried-launch-passes-over-refusal.md) | 1 | A launch that had refused a broken snapshot started empty when its script tried again |
| [3862](3862-cleared-folders-hide-lost-store.md) | 1 | A script that deleted the job's folders started empty after a requeue, unasked |
| [3901](3901-two-crashes-beside-fresh-leavers.md) | 1 | Two nodes of three crash just after the third's ranks have begun to leave, and nothing is saved |
| [3920](3920-check-misses-block-lost-before-recovery.md) | 3 | The simulator objected to a true `Lost`, just after a recovery |
| [3921](3921-check-forbids-flag-after-noted-lowering.md) | 3 | The simulator forbade `recover` to ask for its flag after an earlier one had noted a lower floor |
| [3923](3923-dead-hop-stops-council.md) | 2 | One crash stops a small job for good, if two seats had chosen the dead rank as their hop |
| [3940](3940-requeue-saves-over-work-outside-slurm.md) | 1 | A requeued job saved over the work of a store that had no batch job's ID |
| [3941](3941-respawn-without-record-saves-over-successor.md) | 1 | A respawn whose record was gone saved over the work of a job that had run meanwhile |
| [3942](3942-launcher-judges-by-another-jobs-record.md) | 1 | A launcher judges its job by the record of another job that has taken its directory |
| [3943](3943-unmarked-record-passes-for-launchers-own.md) | 1 | A launcher whose directory was emptied accepts a record that has no mark, or no record |
| [3960](3960-tracing-interrupts-calls.md) | 2 | After a warning SIGTERM, calls fail with `EINTR` in threads that block every signal |
| [3961](3961-tracing-sends-signals-to-other-threads.md) | 2 | After a SIGTERM, a rank's signals go to threads other than its first |
| [3962](3962-later-exit-hides-first.md) | 1 | After a SIGTERM, a thread's later `_exit(0)` hides another's failure |
| [4000](4000-repeated-read-keeps-its-cut-hop.md) | 3 | Every repeat of a read takes the same hop, though that is cut off from the primary too |
| [4020](4020-former-primary-loses-row-of-its-cut.md) | 1 | A snapshot could lack a block, if its range's former primary was catching up while that block was rewritten |
| [4042](4042-storm-of-suspensions-rewrites-blocks.md) | 3 | In a storm of suspensions, a job rewrites over 1 GB of blocks that lack nothing |
| [4043](4043-lasting-queue-keeps-blocks-unsafe.md) | 2 | On crowded processors, unsafe blocks waited over 45 s for their rewrite, and a second fault took them |
| [4100](4100-quick-second-failure-is-judged-at-once.md) | 3 | A member that failed again within a round was judged before its nodes had reported |
| [4101](4101-operator-is-told-to-open-the-directory.md) | 3 | `status` under another account gave advice that could not help |
| [4161](4161-requeue-misses-series-of-heirs-store.md) | 1 | A requeued job started empty if rank 0 had died in `open` |
| [4162](4162-woken-rank-0-ousts-its-heirs-store.md) | 2 | A rank 0 that woke beside its heir's store took the series from it |
| [4170](4170-gate-stops-rank-in-a-call.md) | 1 | The gate for SIGTERM stops a rank whose program is in a call |
| [4171](4171-earlier-hold-passes-for-this-signals.md) | 1 | After a warning, Slurm's SIGTERM passes the gate before the rank is guarded |
| [4172](4172-warning-blocks-failed-calls.md) | 2 | Where `ptrace` is forbidden, a call that fails after a mere warning blocks through the hold |
| [4173](4173-gate-loses-swapped-handler.md) | 2 | The gate for SIGTERM loses a handler that the program swaps out and back |
| [4174](4174-launcher-ignores-unsaved-store-in-its-directory.md) | 1 | A launcher exits with 0 though its emptied directory shows a store that ended unsaved |
| [4190](4190-waiting-members-are-ended-unsaved.md) | 1 | Members that waited for one whose node was lost were ended, and their work was not saved |
| [4210](4210-save-shares-a-damaged-pack.md) | 1 | A series passes a damaged pack on, and removes its last good snapshot |
| [4220](4220-unsafe-blocks-take-down-survivors.md) | 2 | On nearly full uplinks, the rewrites of unsafe blocks leave the survivors none of their calls |
| [4420](4420-listing-reads-every-key.md) | 3 | Every listing read all keys of the job |
| [4421](4421-fields-are-restored-one-by-one.md) | 3 | `get_fields` took 40 times as long as its put, and reading two parts by turns was quadratic |
| [4422](4422-default-chunks-of-dask-are-refused.md) | 3 | A dataset with Dask's default chunks could not be written |
| [4460](4460-member-that-obeys-sigterm-passes-for-done.md) | 1 | Without Slurm, a member that obeyed one host's SIGTERM passed for done |
| [4461](4461-emergency-save-relies-on-timing.md) | 2 | Without Slurm, the emergency save failed if a host or the script was late |
| [4480](4480-unused-indices-stall-a-growing-ledger.md) | 2 | A worker that died in a large finish stalled a growing ledger |
| [4481](4481-late-put-changes-a-childs-payload.md) | 1 | A late put of a failed finish changed the payload of its repeat's child |
| [4500](4500-false-tensor-discards-every-step.md) | 1 | A false tensor as `at_most` discarded every step |
| [4501](4501-cached-plans-hide-different-steps.md) | 1 | With cached plans, a save of different steps reported success |
| [4502](4502-tensors-change-silently.md) | 1 | A list of two kinds of 8-bit floats was stored as one kind |
| [4520](4520-suspended-storer-keeps-its-thin-ranks.md) | 2 | Barriers leave out healthy thin ranks while their storer runs but is suspended |
| [4521](4521-task-fails-though-its-thin-owner-lives.md) | 1 | A task is set aside as crashed though its owner, a thin rank, has only lost its node's storers |
| [4522](4522-resume-hides-loss-of-thin-leavers-writes.md) | 1 | A launcher exits with 0, though a resume has lost the writes of a thin rank that had left |
| [4540](4540-busy-processors-keep-blocks-unsafe.md) | 2 | On busy processors, unsafe blocks waited for minutes again |
| [4541](4541-keys-below-floor-wait-for-budget.md) | 2 | After a restart, keys that refused writes waited for the background budget |
| [4610](4610-late-put-changes-a-repeats-bytes.md) | 1 | A put whose ticket was forgotten replaced the result that its repeat had stored |
| [4640](4640-guest-stays-with-gateway-that-misses-nobody.md) | 2 | A guest stays for good with a cut-off gateway that misses no heartbeat |
| [4700](4700-woken-rank-0-discards-later-save.md) | 3 | A rank 0 that woke in its start discards the save that a later store is writing |
| [4800](4800-put-leaves-block-outside-the-odds.md) | 1 | Six acknowledged blocks were lost when 5% of 2,000 nodes were killed |
| [4801](4801-late-calls-hide-a-loss-in-the-verdict.md) | 2 | `chaos` and `check` said that promise 1 was kept in a run that had lost blocks |
| [4802](4802-member-waits-for-a-parent-that-began-again.md) | 2 | A rank that was cut off while rank 0 began again never registered, and the start timed out |
| [5000](5000-nearly-full-store-never-regains-the-odds.md) | 1 | After two deaths a nearly full store never repaired its blocks for the odds, and 5% then lost 177 of 268 |
| [5001](5001-unconfirmed-rows-put-repair-off.md) | 1 | For 20 s after each change of a primary, repair counted fragments that had never arrived |
| [5002](5002-status-claims-domain-of-spares.md) | 1 | `status` promised "any one domain" to a job that was launched in one, and a domain's loss took every block |
| [5003](5003-settle-confirms-lost-block.md) | 1 | `settle` confirmed a put whose block was unsafe or lost |
| [5004](5004-more-nodes-give-no-code.md) | 2 | After a lost chassis restarted in one of the others, a planned store was `Full` for good |
| [5005](5005-hiccups-keep-blocks-unsafe.md) | 2 | A range's blocks were never repaired while its primary had hiccups |
| [5006](5006-dropped-stripe-after-old-values.md) | 1 | A current head named a stripe that had been dropped |
| [5008](5008-ticket-of-block-never-settles.md) | 2 | After a pause of its keepers, a put's ticket never settled, and its key stayed unusable for that rank's arrays |
| [5100](5100-slurm-ends-job-unsaved.md) | 1 | Slurm's time limit, preemption, requeue and `scancel` lost the writes since the last snapshot |
| [5101](5101-requeue-option-saves-unsealed.md) | 1 | `launch --requeue` saved, and then let the ranks write on until they were killed |
| [5102](5102-grace-time-kills-ranks.md) | 1 | Ranks died of the SIGTERM that begins a preempted job's grace time |
| [5103](5103-cancel-saves-nothing.md) | 1 | `launch --cancel` saved nothing, though the manual advised it under Flux |
| [5104](5104-member-lost-with-node-leaves-store-unsaved.md) | 1 | A member that was given up with its node left the others' work unsaved |
| [5105](5105-kill-during-resume-strands-job.md) | 2 | A job that was ended while it loaded its snapshot was refused ever after |
| [5106](5106-first-host-takes-last-writes.md) | 1 | Under PBS or Flux, a job that lost its first host made no emergency save |
| [5107](5107-savers-node-takes-the-save-along.md) | 1 | If the node that led an emergency save died, no other saved |
| [5108](5108-end-of-all-sessions-loses-store.md) | 1 | When all hosts got SIGTERM, each ended as if the others went on |
| [5109](5109-program-named-holdfast-escapes-hold.md) | 1 | A thread of a program whose name begins with `holdfast` could end its rank before the save |
| [5110](5110-lost-rank-without-spare-passes-for-done.md) | 1 | A job that asked for spares, restarts or requeues exited with 0 without a lost rank's work |
| [5111](5111-cancel-misses-starting-run.md) | 1 | `--cancel` exited with 0 while a run that was starting went on |
| [5112](5112-resubmitted-run-is-killed.md) | 2 | A run that `--resubmit` had started in the background was killed |
| [5113](5113-failed-start-blocks-next-launch.md) | 3 | A launch that failed after starting its agents blocked the job for ten minutes |
| [5114](5114-moved-time-limit-gets-no-save.md) | 3 | A time limit that PBS or Flux had moved got no save |
| [5115](5115-qsig-kills-scripts-shell.md) | 1 | `qsig` killed the manual's script, and PBS then killed the job unsaved |
| [5119](5119-restart-options-counted-as-consent.md) | 1 | `--requeue`, `--respawn` and `HOLDFAST_RESTARTS` let a job go back to older data |
| [5120](5120-chain-goes-back-unasked.md) | 1 | A chain of jobs without `launch` resumed from an older snapshot without a word |
| [5122](5122-missing-list-permits-empty-start.md) | 1 | A requeued job whose folders were all gone started empty |
| [5123](5123-cron-forgets-interrupted-work.md) | 1 | A cron job started afresh if the run after an interrupted one never reached `launch` |
| [5124](5124-recover-hides-closed-job.md) | 1 | `recover` exited with 0 while it printed that no range serves |
| [5125](5125-run-kills-wrapped-ranks.md) | 1 | On SIGTERM, `run` killed ranks behind a shell at once, and the last snapshot was lost |
| [5127](5127-store-in-other-directory-ends-unsaved.md) | 1 | The emergency save missed a store that met outside the launch's directory |
| [5128](5128-flux-resubmission-ends-with-its-job.md) | 3 | `--resubmit 'flux batch …'` succeeded, and the successor ended with the job |
| [5129](5129-failed-start-lets-chain-go-back.md) | 1 | A start that failed removed the sign of an unsaved store, and the chain then went back unasked |
| [5130](5130-store-opened-after-final-save.md) | 1 | A store that opened just after the emergency save was never saved |
| [5131](5131-second-store-after-requeue-inherits-first.md) | 1 | After a requeue, a program's second store had the first one's data |
| [5200](5200-signalled-mpiexec-passes-for-done.md) | 1 | Without Slurm, a member whose `mpiexec` was signalled passed for done |
| [5201](5201-warning-hides-later-crash.md) | 1 | Without Slurm, a member that had handled a warning could crash and pass for done |
| [5202](5202-one-failed-process-never-restarts-member.md) | 2 | Without Slurm, a member was not restarted while any of its processes ran |
| [5203](5203-killed-member-passes-for-done.md) | 1 | A hung member that was given up passed for done after the store resumed |
| [5204](5204-flux-kills-member-whose-processes-end-apart.md) | 2 | Flux killed a sound member whose processes ended over 30 s apart |
| [5205](5205-mpi-command-passes-for-its-member.md) | 1 | Any `--mpi` command's exit code was taken for the member's |
| [5206](5206-given-up-member-runs-on.md) | 3 | The other processes of a member that was given up ran on |
| [5207](5207-unset-variable-reaches-the-ranks.md) | 1 | Without Slurm, variables that the script had unset came back |
| [5208](5208-remote-ranks-ignore-umask.md) | 2 | Without Slurm, snapshots were readable by others despite the script's umask |
| [5209](5209-remote-ranks-lack-stack-limit.md) | 2 | Without Slurm, ranks and members lacked the script's resource limits |
| [5210](5210-pbs-array-lacks-its-index.md) | 3 | The ranks of a PBS array lacked `PBS_ARRAY_INDEX` |
| [5211](5211-subjobs-share-a-store.md) | 1 | Subjobs of a PBS array with one `--job` resumed each other's store |
| [5212](5212-member-gets-gpus-of-first-host.md) | 3 | Under PBS, all of a member's processes named the GPUs of its first host |
| [5213](5213-flux-hides-gpus.md) | 3 | Under Flux, ranks and members saw no GPU |
| [5214](5214-cut-off-host-gets-member-given-up.md) | 2 | A member on a host that was cut off was given up beside a spare |
| [5215](5215-store-outage-gives-members-up.md) | 2 | An outage of the store used up every member's failures |
| [5216](5216-host-without-file-system-idles-ensemble.md) | 2 | A host that lost the file system idled the whole ensemble |
| [5217](5217-pause-of-first-host-ends-restarts.md) | 2 | Under PBS or Flux, a pause of the first host ended all restarts |
| [5218](5218-ensemble-outlives-its-dead-store.md) | 2 | An ensemble whose servers had all ended for good never failed |
| [5219](5219-member-misses-restart-after-move.md) | 2 | A member did not restart if one of its nodes moved while another was lost and then returned |
| [5221](5221-spare-shrinks-every-member.md) | 3 | A host that was listed less often shrank every member |
| [5222](5222-spare-outside-the-topology.md) | 3 | A spare that the topology file lacked was found useless only when it was needed |
| [5223](5223-emergency-save-fails-beside-node-without-file-system.md) | 2 | An emergency save was reported as failed if one node had lost the file system |
| [5224](5224-ensemble-that-cannot-be-saved-never-ends.md) | 2 | An ensemble whose last save kept failing never ended |
| [5226](5226-mpi-commands-settings-are-dropped.md) | 3 | Settings that the `--mpi` command gave did not reach a member |
| [5227](5227-members-ignore-sighup.md) | 3 | Without Slurm, members started with SIGHUP ignored |
| [5300](5300-archived-snapshots-make-job-reuse-numbers.md) | 1 | A job whose snapshots are moved out numbers from 1 again, so a resume takes an older one |
| [5301](5301-equal-numbers-resume-older-snapshot.md) | 1 | Two snapshots of a series get one number, and the next job resumes from the older |
| [5302](5302-hung-archive-stops-last-snapshot.md) | 1 | An archive whose file system hangs stops every later save, though the snapshot directory is sound |
| [5303](5303-rotation-breaks-snapshots-that-share-a-link.md) | 1 | A save shares a symbolic link in place of a pack, and rotation then breaks every kept snapshot |
| [5304](5304-link-that-makes-a-symlink.md) | 1 | Where `link` makes a symbolic link, a job closes with 0 and no kept snapshot can be read |
| [5305](5305-rotation-removes-snapshot-named-partial.md) | 1 | The job removes a finished snapshot, because of the name that it was given |
| [5306](5306-snapshot-reader-hides-lost-tasks.md) | 1 | A snapshot's reader gives what a reset has left of a growing ledger as if that were all |
| [5307](5307-totals-of-lost-growing-ledger.md) | 1 | After a reset, the totals of a growing ledger are short, with no error |
| [5308](5308-pipe-hangs-saves.md) | 2 | Another user's named pipe hangs every save in a shared folder |
| [5309](5309-other-user-owns-blocks-of-snapshot.md) | 2 | Another user gets a job to put that user's files into its snapshot, and destroys it |
| [5310](5310-many-prefix-snapshots-fail-as-overload.md) | 3 | When many members archive their prefixes at once, the later saves fail on a healthy job |
| [5311](5311-purge-of-empty-folders-detaches-store.md) | 3 | A purge of empty folders detaches a running store |
| [5312](5312-snapshot-reader-reads-whole-step.md) | 3 | Asking a snapshot for its latest checkpoint's number reads the whole step |
| [5313](5313-emergency-save-syncs-another-descriptor.md) | 1 | On BeeGFS an emergency save is called synced while it is in the servers' memory |
| [5314](5314-power-cut-undoes-name-of-snapshot.md) | 1 | On Lustre a power cut just after a reported save can leave it under its partial name |
| [5315](5315-hung-mount-beside-snapshots.md) | 2 | A file system that hangs is mounted beside the snapshots, and every save hangs on it |
| [5316](5316-stranger-makes-snapshot-directory.md) | 2 | Another user makes the snapshot directory first, and can then replace its snapshots |
| [5317](5317-emergency-save-rewrites-unchanged-blocks.md) | 1 | An emergency save writes all blocks anew, and so is killed, though few have changed |
| [5318](5318-one-damaged-file-breaks-all-kept-snapshots.md) | 1 | One damaged or purged file breaks every snapshot that a series keeps |
| [5319](5319-object-store-fails-save-with-no-advice.md) | 3 | The manual allows saves on a mounted object store, where they cannot work |
| [5320](5320-results-of-finished-ledger-are-short.md) | 1 | After a reset, a finished ledger's results are short, with no error |
| [5321](5321-copy-hides-newer-snapshot-of-another-store.md) | 1 | In a copy of a series, a job resumes from old data, though the original is refused |
| [5322](5322-cut-short-copy-revives-retired-ledgers.md) | 1 | A copy of a snapshot that lacks its last file passes for whole, and retired ledgers run again |
| [5323](5323-snapshot-unpacked-into-series.md) | 1 | A newer snapshot whose files are copied into the series' own folder is passed over |
| [5324](5324-woken-saver-discards-successors-save.md) | 3 | A saver that wakes from a pause removes its successor's save |
| [5400](5400-paused-rank-discards-later-steps.md) | 1 | A rank that paused before `resume_all(at_most)` discarded every later checkpoint |
| [5401](5401-survivors-resume-from-discarded-step.md) | 1 | `resume_all` gave the survivors a step that had been discarded |
| [5402](5402-cpp-finish-of-view-repeats-last-payload.md) | 1 | `finish` over a lazy list gave every child the last payload |
| [5403](5403-thin-rank-cannot-open-next-store.md) | 2 | A thin rank that closed one store and opened the next read a destroyed object |
| [5404](5404-run-misses-kill-just-after-close.md) | 1 | `run` exited with 0, though a rank was killed just after its `close` |
| [5405](5405-thin-ranks-time-out-in-restore.md) | 2 | Thin ranks timed out in a restore that was advancing |
| [5406](5406-thin-ranks-beyond-guest-places.md) | 2 | A storer evicted its own thin ranks in turn, for as long as the job ran |
| [5407](5407-thin-rank-has-a-guests-waits.md) | 3 | A thin rank could have only a guest's 16,384 waits |
| [5408](5408-freezing-task-takes-every-thin-rank.md) | 2 | A task that froze its owner took one thin rank after another |
| [5409](5409-barrier-leaves-out-thin-rank-yet-to-open.md) | 3 | A barrier left out a thin rank that had yet to open, once a storer of its node failed |
| [5410](5410-fast-writers-fill-limit.md) | 2 | Writers that ran ahead filled their prefix's limit, and no more steps became whole |
| [5411](5411-restart-lifts-limit.md) | 3 | A restart without `HOLDFAST_LIMITS` lifted the limit on its range |
| [5412](5412-barrier-leaves-out-strays.md) | 3 | A barrier left out live thin ranks whose node's storers had died or paused |
| [5414](5414-versions-run-out.md) | 1 | Nothing checked the end of a range's versions |
| [5415](5415-fortran-absent-into-crashes.md) | 2 | Fortran: an absent optional `into` of assumed rank crashed `get_many` |
| [5416](5416-cut-link-closes-job-under-thin-rank.md) | 2 | After one cut link, a job closed under a healthy thin rank |
| [5417](5417-thin-rank-of-communicator-loses-job.md) | 2 | Thin ranks with no directory got `Closed` from a running job |
| [5418](5418-abandoned-resume-all-blocks-other-parts.md) | 2 | One abandoned `resume_all` with a wrong number of parts blocked all later ones |
| [5419](5419-replaced-process-discards-successors-steps.md) | 1 | A process that was replaced during `resume_alone(at_most)` discarded its successor's steps |
| [5420](5420-barrier-leaves-out-moved-thin-rank.md) | 3 | One pause on another node made a barrier leave out a healthy thin rank |
| [5421](5421-crash-of-moved-thin-rank-never-counts.md) | 2 | The crash of a thin rank whose storer was on another host never counted |
| [5423](5423-thin-leaver-of-other-directory.md) | 1 | `run` exited with 0 after a resume had lost the writes of a thin rank with a directory of its own |
| [5500](5500-reopened-zarr-group-overwrites-rows.md) | 1 | Appends through a reopened, consolidated Zarr group overwrote each other |
| [5501](5501-deleted-zarr-array-returns.md) | 1 | An append brought back a deleted Zarr array, with fill values for its rows |
| [5502](5502-refused-zarr-resize-erases-rows.md) | 1 | A Zarr resize that got `Conflict` had erased rows |
| [5503](5503-racing-consolidation-drops-group.md) | 1 | Racing consolidations left out a group that had been rewritten |
| [5504](5504-racing-xarray-appends-cross-rows.md) | 1 | Two appends by xarray both succeeded, with values under each other's time |
| [5505](5505-dask-serves-old-zarr-values.md) | 1 | Dask gave the old values of a dataset that had been rewritten and opened anew |
| [5506](5506-outdated-zarr-array-undoes-encoding.md) | 1 | An outdated Zarr array undid a new fill value or encoding, or wrote chunks in the old one |
| [5507](5507-membership-test-hides-zarr-change.md) | 1 | After `name in group`, an append overwrote another program's row |
| [5508](5508-refused-zarr-attributes-are-stored.md) | 1 | In Zarr's format 2, attributes that got `Conflict` were stored |
| [5509](5509-dask-imported-late-overwrites.md) | 1 | If Dask was imported after the last call of a Zarr store, a failed write went on |
| [5510](5510-lost-group-attributes-read-as-none.md) | 1 | After a reset, a Zarr group of format 2 opened without its lost attributes |
| [5511](5511-attribute-hides-lost-variables.md) | 1 | After a reset, setting an attribute of a Zarr group hid its lost members |
| [5512](5512-refused-zarr-deletion-erases-chunks.md) | 1 | A refused `del group[name]` left an array of fill values |
| [5513](5513-threads-of-one-zarr-array-lose-attributes.md) | 1 | Threads that set attributes of one Zarr array lost some |
| [5514](5514-overtaken-append-leaves-empty-row.md) | 1 | An append by xarray that a later one overtook left a row of fill values |
| [5550](5550-async-save-outlives-resume.md) | 1 | An `async_save` went on after a resume, and mixed two lives in one step |
| [5551](5551-async-save-reads-step-late.md) | 1 | An `async_save` whose step was a tensor stored its state under a later step |
| [5552](5552-torch-save-cannot-be-loaded.md) | 1 | PyTorch saves succeeded, could not be loaded, and pushed out the good steps |
| [5553](5553-planner-with-one-buffer.md) | 1 | A planner with one buffer saved and loaded the wrong tensors |
| [5554](5554-renumbered-trainers-resume-from-nothing.md) | 1 | Trainers with new ranks resumed from nothing |
| [5555](5555-step-of-another-type.md) | 1 | A step whose tensor had another type than PyTorch's metadata could not be loaded |
| [5556](5556-load-refuses-wrapped-tensors.md) | 3 | A step could not be loaded into a tensor subclass that wraps its values |
| [5557](5557-torch-save-across-reset.md) | 1 | A PyTorch save succeeded though a reset had taken its step |
| [5558](5558-cut-off-node-closes-rendezvous.md) | 2 | A node that had been cut off closed torchrun's rendezvous for all |
| [5559](5559-late-server-ends-agents.md) | 2 | One late server ended all of torchrun's agents |
| [5560](5560-node-lost-in-rendezvous.md) | 2 | A node that died while a round formed ended the whole training |
| [5561](5561-async-save-stages-wrongly.md) | 1 | `async_save` dropped a conjugate's sign, and refused a `ShardedTensor` |
| [5562](5562-failed-save-leaves-later-saves-full.md) | 2 | After one PyTorch save had failed, all later ones ended `Full` |
| [5600](5600-chaos-needs-lax-arp.md) | 2 | `holdfast chaos` never started on a host with `arp_ignore=1` |
| [5701](5701-hiccups-of-primary-restart-coded-puts.md) | 2 | A coded put of 4 s never ends while its primary freezes for 0.2 s every 2 s |
| [5706](5706-domain-loss-stops-safe-job-beside-silent-seat.md) | 2 | The loss of one domain stops a `SAFE` job, if a silent node still has its seat |
