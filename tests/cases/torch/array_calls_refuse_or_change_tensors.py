"""The array calls refuse a tensor, or give back other values or another type."""

# Needs: torch.

from job import Job
from pytorch import TENSORS_IN_MANUAL, Program

CODE = """
import holdfast, numpy, torch, unittest

store = holdfast.attach()

def same(left, right):
    raw = lambda t: t.detach().resolve_conj().contiguous().flatten().view(torch.uint8)
    return (left.dtype, left.shape) == (right.dtype, right.shape) and raw(left).equal(raw(right))

def refused(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except holdfast.InvalidArgument:
        return True

saved = store.checkpoints("model")
saved.resume_alone()
types = "bfloat16 float16 float32 float64 int8 int64 bool complex64 float8_e4m3fn float8_e5m2fnuz"
for step, dtype in enumerate(getattr(torch, name) for name in types.split()):
    whole = (torch.randn(6, 5, 4) * 9).to(dtype)
    for tensor in whole, whole.permute(2, 0, 1), whole.T, whole[::2, 1], whole[0, 0, 0], whole[:0]:
        store.put_array("a", tensor)
        assert same(store.get_array("a", dtype=dtype), tensor), (dtype, tensor.shape)
        out = torch.empty(tensor.shape, dtype=dtype)
        assert store.get_array("a", out=out) is out and same(out, tensor)
        store.put_array("b", store.get_array("a"))
        assert same(store.get_array("b", dtype=dtype), tensor)
    saved.put_fields(step, 0, {"w": whole})
    assert same(saved.get_field(step, 0, "w", (slice(1, 3), 2), dtype=dtype), whole[1:3, 2])

large = torch.randn(3000, 2000).bfloat16().requires_grad_()
store.put_array("large", large)
assert same(store.get_array("large", slice(1000, 2500), dtype=torch.bfloat16), large[1000:2500])
conjugate = torch.randn(5, dtype=torch.complex64).conj()
store.put_array("conjugate", conjugate)
assert same(store.get_array("conjugate", dtype=torch.complex64), conjugate)
assert store.get_array("absent", out=torch.empty(1)) is None

for other in torch.float16, torch.int16, numpy.int16:
    assert refused(store.get_array, "large", dtype=other)
store.put_array("a", torch.ones(4, 4).to(torch.float8_e5m2))
assert refused(store.get_array, "a", out=torch.empty(4, 4, dtype=torch.float8_e4m3fn))
assert refused(store.get_array, "a", out=torch.empty(4, 4, dtype=torch.float8_e5m2).T)
assert refused(store.get_array, "conjugate", out=conjugate)
assert refused(store.put_array, "a", torch.eye(3).to_sparse())
assert refused(store.put_array, "a", torch.empty(3, device="meta"))

rows = [torch.randn(3).bfloat16().requires_grad_() for _ in range(2)]
store.put_array("rows", rows)
assert same(store.get_array("rows", dtype=torch.bfloat16), torch.stack(rows))
assert refused(store.put_array, "a", [rows[0].to(torch.float8_e5m2), rows[1].to(torch.float8_e4m3fn)])
assert refused(store.get_array, "rows", torch.tensor(True))
assert refused(saved.resume_alone, at_most=torch.tensor(1.0).isnan() and 3) and saved.latest() == 9

loss = (rows[0] * rows[0]).sum()
store.get_array("rows", 1, out=rows[0])
with unittest.TestCase().assertRaisesRegex(RuntimeError, "inplace"):
    loss.backward()
"""
# With no device mesh, PyTorch's own exit is sound, so this program ends in the usual way.
ALONE = """
import holdfast.torch, torch.distributed.checkpoint as dcp
alone = holdfast.torch.Checkpoints(store, "alone")
assert alone.resume() is None
dcp.save({"w": torch.ones(3)}, storage_writer=alone.writer(1))
dcp.load(state := {"w": torch.zeros(3)}, storage_reader=alone.reader(1))
assert state["w"].sum() == 3
"""


def scenario(job):
    job.ranks(1)
    return Program(
        job, "tensors", CODE + ALONE + TENSORS_IN_MANUAL + "assert rows.sum() == 8"
    ).failure()


Job.play(scenario)
