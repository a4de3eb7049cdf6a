"""Fortran: a seeded section of an array of any type, put by any call, reads back as other elements.

With --control each is the whole array.
"""

import random
import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

SEEDS = 24
TYPES = "integer(1)", "integer(2)", "integer(4)", "integer(8)", "real(4)", "real(8)", "complex(8)"
CALLS = {
    "put": ("store%put(key, VALUE)", "store%get_into(key, back)"),
    "put_if": ("store%put_if(key//'if', VALUE, 0_8)", "store%get_into(key//'if', back)"),
    "put_array": ("store%put_array(key, VALUE)", "store%get_array(key, back)"),
    "checkpoint": ("saved%put(1, 0, VALUE)", "saved%get(1, 0, back)"),
    "start_put": ("saved%start_put(2, 0, VALUE)", "saved%wait()", "saved%get(2, 0, back)"),
    "field": ("saved%put_fields(3, 0, fields)", "saved%get_field(3, 0, 'f', back)"),
}


def a_range(draw, extent):
    first, last = draw.randint(1, extent), draw.randint(1, extent)
    step = draw.randint(1, 2) * (1 if first <= last else -1)
    return ":" if CONTROL else draw.choice([":", f"{first}:{last}:{step}"])


def trial(seed):
    draw = random.Random(seed)
    shape = [draw.randint(1, 5) for _ in range(draw.randint(1, 3))]
    lines = [
        "block",
        f"character(*), parameter :: key = 'seed {seed}'",
        f"{draw.choice(TYPES)}, allocatable, dimension({','.join(':' * len(shape))}) :: a, back",
        f"allocate (a({','.join(map(str, shape))}))",
        "a = reshape([(i, i=1, size(a))], shape(a))",
        "back = VALUE",
        "call holdfast_check(store%checkpoints(key//'model', 1, saved))",
        "call fields%add('f', VALUE)",
    ]
    for name, calls in CALLS.items():
        lines += ["back = 0", *(f"call holdfast_check({call})" for call in calls)]
        lines += [f"if (any(back /= VALUE)) print *, 'wrong: {name} of VALUE, ', key"]
    lines += ["call saved%free()", "end block"]
    return "\n".join(lines).replace("VALUE", f"a({','.join(a_range(draw, n) for n in shape)})")


TRIALS = "\n".join(map(trial, range(SEEDS)))
PROGRAM = f"""
program values
  use holdfast
  type(holdfast_store) :: store
  type(holdfast_checkpoints) :: saved
  type(holdfast_fields) :: fields
  call holdfast_check(store%open())
{TRIALS}
  call holdfast_check(store%close())
end program
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "values.f90", PROGRAM))
if code:
    give_up(err)
verdict("wrong" in out and out[:1000])
