"""Three trainers do not load what four saved, or load a step that failed or that an old start wrote."""

# Needs: torch.

from job import Job
from pytorch import END, Program, torchrun

PROLOGUE = """
import holdfast, holdfast.torch, torch
import torch.distributed as dist, torch.distributed.checkpoint as dcp
from torch.distributed.tensor import Shard, distribute_tensor, init_device_mesh

dist.init_process_group("gloo")
mesh = init_device_mesh("cpu", (dist.get_world_size(),))
store = holdfast.attach()

def state_at(step):
    values = torch.Generator().manual_seed(step)
    def shard(shape, axis, dtype=torch.float32):
        whole = torch.randn(shape, generator=values).to(dtype)
        return distribute_tensor(whole, mesh, [Shard(axis)], src_data_rank=None)
    return {
        "model": {"wide": shard((3001, 4000), 0), "b" * 300: shard((7, 11), 1, torch.bfloat16)},
        "few": shard((2, 3), 0),  # Some trainers have none of it.
        "optimizer": {"state": {"w": {"step": torch.tensor(step)}}, "groups": [{"lr": step / 8}]},
    }

def check(saved, step):
    state, expected = state_at(1000), state_at(step)
    dcp.load(state, storage_reader=saved.reader(step))
    for name, tensor in [*state["model"].items(), ("few", state["few"])]:
        assert tensor.to_local().equal({**expected, **expected["model"]}[name].to_local()), name
    assert state["optimizer"] == expected["optimizer"]

def error_of(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except dcp.CheckpointException as error:
        return {type(cause).__name__ for cause, _ in error.failures.values()}
    except holdfast.Error as error:
        return {type(error).__name__}

saved = holdfast.torch.Checkpoints(store, "job")
"""
FOUR = """
assert saved.resume() is None
dcp.save(state_at(1), storage_writer=saved.writer(1))
dcp.async_save(state_at(2), storage_writer=saved.writer(2)).result()
check(saved, 1)

class Failing(dcp.DefaultSavePlanner):
    def resolve_data(self, item):
        if dist.get_rank() == 2:
            raise OSError
        return super().resolve_data(item)

assert error_of(dcp.save, state_at(9), storage_writer=saved.writer(3), planner=Failing()) == {"OSError"}
assert error_of(dcp.save, state_at(9), storage_writer=saved.writer(3)) == {"InvalidArgument"}
assert error_of(dcp.save, state_at(9), storage_writer=saved.writer(4 + dist.get_rank())) == {"InvalidArgument"}
assert error_of(dcp.save, {"a": 1}, storage_writer=saved.writer(4), no_dist=True) == {"InvalidArgument"}
assert saved.steps() == [1, 2]

later = holdfast.torch.Checkpoints(store, "job")
assert later.resume() == 2
assert error_of(dcp.save, state_at(9), storage_writer=saved.writer(5)) == {"Conflict"}
dcp.save(state_at(3), storage_writer=later.writer(3))

# One trainer saves all of this, and the second save sends no plans.
few = holdfast.torch.Checkpoints(store, "few")
few.resume()
for step, error in (1, None), (2, None), (3 + dist.get_rank(), {"InvalidArgument"}):
    planner = dcp.DefaultSavePlanner(enable_plan_caching=True)
    got = error_of(dcp.save, {"a": torch.tensor(step)}, storage_writer=few.writer(step), planner=planner)
    assert got == error, got
dcp.load(state := {"a": torch.tensor(0)}, storage_reader=few.reader(2))
assert state["a"] == 2
"""
THREE = """
assert saved.resume() == 3
check(saved, 3)
assert error_of(check, saved, 1) == {"InvalidArgument"}
assert error_of(check, saved, 2 + dist.get_rank() % 2) == {"Conflict"}

class Overtaken(dcp.DefaultLoadPlanner):
    def finish_plan(self, plan):
        dcp.save(state_at(8), storage_writer=saved.writer(3))
        return plan

reading = holdfast.torch.Checkpoints(store, "job", keep=0)
for _ in "with other parts", "with the same":
    assert error_of(dcp.load, state_at(0), storage_reader=reading.reader(3), planner=Overtaken()) == {"Conflict"}
assert saved.resume(at_most=2) == 2
check(reading, 2)
"""


def scenario(job):
    job.ranks(6)
    for name, trainers, code in ("four", 4, FOUR), ("three", 3, THREE):
        launcher = torchrun(trainers, f"--rdzv-id={name}", "--local-addr=127.0.0.1")
        if failure := Program(job, name, PROLOGUE + code + END, launcher).failure():
            return failure


Job.play(scenario)
