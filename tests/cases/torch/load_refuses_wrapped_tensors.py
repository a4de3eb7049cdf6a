"""A step cannot be loaded into a tensor subclass that wraps its values, as quantized weights do.

The control loads into a plain tensor.
"""

# Needs: torch.

from job import Job
from trainers import fault_of

CODE = """
class Wrapped(torch.Tensor):
    def __new__(cls, inner):
        return torch.Tensor._make_wrapper_subclass(cls, inner.shape, dtype=inner.dtype)

    def __init__(self, inner):
        self.inner = inner

    @classmethod
    def __torch_dispatch__(cls, call, types, arguments, options=None):
        plain = [each.inner if isinstance(each, Wrapped) else each for each in arguments]
        return Wrapped(call(*plain, **(options or {})))

saved = holdfast.torch.Checkpoints(store, "run")
saved.resume()
dcp.save({"w": torch.ones(4)}, storage_writer=saved.writer(1))
inner = torch.zeros(4)
error = error_of(dcp.load, {"w": inner if CONTROL else Wrapped(inner)}, storage_reader=saved.reader(1))
if error or not inner.equal(torch.ones(4)):
    print("FAULT: the load gave", error or inner)
"""


def scenario(job):
    job.ranks(3)
    return fault_of(job, 1, CODE)


Job.play(scenario)
