# Spare cores

**The problem.** A rank's thread wakes on the core of its program. In a model whose ranks meet at every step, all wait for whichever one is serving, and the loss adds up over the ranks.
Cheaper calls do not help much: at light load the cost is in waking up.

**The rule.** `HOLDFAST_CORES` names cores, and `runtime/thread` starts every thread of the library there. It is off by default, as only the user knows which cores the program leaves free.

## What it gains

`taskset -c 25-27 build/bin/lockstep_bench`: two ranks step 1 ms on a core each, and serve a guest each. The third core is spare, and also runs the guests and three more ranks.
The figures are the time lost against the same steps with no store, as the median and range of five runs. The virtual machine was busy with other work throughout.

| Calls a second through each rank | Threads beside the model | On the spare core |
|---|---|---|
| 0 | 1.6% (1.0 to 3.9) | 1.4% (-0.2 to 4.3) |
| 47 | 3.3% (2.4 to 4.5) | 0.2% (-0.2 to 2.7) |
| 752, as if it served 16 ranks | 17.1% (13.2 to 18.6) | 0.5% (-0.3 to 0.6) |

The target is 1%. The medians under load meet it, but single runs on this machine cannot tell 0 from 3%, as the idle row shows: with the threads moved, the loss does not rise with the calls.
A second set ran beside a build, and its steps with no store varied from 693 to 972 a second. Its medians were 1.1%, 2.4% and 14.9% beside the model, and 1.6%, 1.1% and -0.3% on the spare core, with single runs up to 26%.
A third was disturbed too (835 to 955). It gave 2.1%, 5.7% and 21.3% beside the model, and -0.3%, -1.2% and 0.1% on the spare core, with single runs from -11% to 13%.

The first version of the benchmark compared with the same job making no calls. That hid what an idle store costs:
it gave 0.6% (0.2 to 4.9) beside the model and 0.1% (0.0 to 0.3) on the spare core. At 752 it gave 14.1% and 0.0%.

Not measured: more than two ranks in lockstep, where the loss beside the model must grow; a real network's interrupts; hardware threads; and the caches, as a step counts time and not work.
One spare core carried 1,500 calls a second with their callers, which is the ground for `plan`'s one core to 32 ranks.

## Options

| Option | Verdict |
|---|---|
| Each thread moves itself as it starts | It would first need a turn on the busy core, once for each background put. The creator sets the new thread's attributes instead |
| Only a list of cores | A script would have to find the numbers on each node. `last:N` counts from the end of the cgroup's cores, which the kernel gives when a thread asks for all |
| Use whichever listed cores are allowed | A job would silently put 128 threads on one core, or on none. `open` fails, and lists what it may use |
| Move the library, and leave the launcher | Each task of `launch` wakes ten times a second beside its rank, and `run` 500 times. Both move. Not measured by itself |
| An option of `open` | The cores are the process's and the node's, not one store's |

## Slurm

A binding does not matter, since a thread may widen it. A cgroup does, and holds the step's cores.

**A wrong guess:** that `srun --whole` gives a step all cores. On Slurm 22.05.8, with a node of 2 cores and one task:

| `srun` | The step's cores |
|---|---|
| | 2 |
| `-c 1` | 1 |
| `-c 1 --whole` | 1 |

So with spare cores `launch` leaves `--cpus-per-task=1` unsaid. It keeps a larger number, or hybrid ranks would lose their binding. Those list one core of each rank, which `launch` takes out of that rank's binding.
The tests' Slurm has no cgroups and binds nothing. They check the step's count of cores, and the refusal only with a core that the machine lacks.

**Another surprise:** `open` at first refused the new name as a misspelt `HOLDFAST_COPIES`. Adding it to the list of checked names would have refused `HOLDFAST_PORTS` in turn.
