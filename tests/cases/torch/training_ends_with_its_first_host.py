"""Training does not go on, or ends with wrong values, after its first host has lost power.

Six hosts store, and four of them train. In the control no host is lost.
"""

# Needs: root.
# Needs: torch.

from job import Job, opened
from machines import Machines
from place import CONTROL, until
from pytorch import END, TRAINING_IN_MANUAL, Program, torchrun

TRAIN = """
import datetime, time
import torch, torch.distributed as dist
from torch.distributed.tensor import Shard, distribute_tensor, init_device_mesh

dist.init_process_group("gloo", timeout=datetime.timedelta(seconds=20))
mesh = init_device_mesh("cpu", (dist.get_world_size(),))
first = torch.arange(1200.0 * 512).reshape(1200, 512)
state = {"w": distribute_tensor(first.clone(), mesh, [Shard(0)], src_data_rank=None)}
steps = 20

def train(state, step):
    state["w"] += step
    time.sleep(0.2)
    print(time.ctime(), "step", step, "as", dist.get_world_size())
"""
CHECK = """
assert state["w"].full_tensor().equal(first + 210)
"""


def scenario(job):
    machines = Machines(job)
    opened([machines.spawn(rank, 6, f"n{rank}", domain=f"c{rank // 2}") for rank in range(6)])
    agents = []
    for name in "n0", "n1", "n2", "n3":
        timing = "--rdzv-conf=last_call_timeout=10,keep_alive_interval=2"
        launcher = torchrun(
            1, "--nnodes=3:4", "--max-restarts=3", timing, f"--local-addr={machines.ip(name)}"
        )
        agents.append(
            Program(
                job,
                name,
                TRAIN + TRAINING_IN_MANUAL + CHECK + END,
                launcher,
                machines.inside(name),
                GLOO_SOCKET_IFNAME="eth0",
            )
        )
    until(lambda: "step 7" in agents[0].output(), "six saved steps", 240)
    if not CONTROL:
        machines.power_off("n0")
        agents.pop(0).kill()
    for agent in agents:
        if failure := agent.failure():
            return failure
    print(output := agents[0].output())
    if output.count("step 5 ") != 1:
        return "it began again"


Job.play(scenario)
