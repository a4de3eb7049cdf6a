"""Some Fortran call stores whole cells for a transposed component, or takes one kind for another.

Arrays of real(10) and real(16) that earlier versions stored, as plain "V16", must still be read.
"""

import compiled
from place import Place

TRANSPOSED = (
    "transpose(one%speed)",
    "transpose(transpose(cells%speed))",
    "transpose(cells(1::9, :)%speed)",
    "transpose(transpose(z%im))",
)
PUTS = (
    "r = store%put('k', {})",
    "r = store%put_if('new', {}, 0_8)",
    "each = store%put_many(holdfast_strings(['k']), {}); r = each(1)",
    "r = store%put_array('k', {})",
    "r = saved%put(1, 0, {})",
)
KINDS = {
    f"{name[0]}{kind}": f"{name}({kind})"
    for name, kinds in (
        ("integer", (1, 2, 4, 8)),
        ("real", (4, 8, 10, 16)),
        ("complex", (4, 8, 10, 16)),
    )
    for kind in kinds
}
lines = [
    f"{put.format(value)}; if (r%status /= HOLDFAST_INVALID_ARGUMENT) print *, {put.format(value)!r}"
    for put in PUTS
    for value in TRANSPOSED
]
for step, stored in enumerate(KINDS, 2):
    lines.append(f"{stored} = 3; call holdfast_check(store%put_array('a', {stored}))")
    lines.append(f"call holdfast_check(saved%put({step}, 0, {stored}))")
    for read in KINDS:
        wrong = f".not. r%ok .or. any({read} /= 3)" if read == stored else "r%ok"
        for get in f"store%get_array('a', {read})", f"saved%get({step}, 0, {read})":
            lines.append(f"{read} = 0; r = {get}; if ({wrong}) print *, '{stored} as {read}'")
BODY = "\n".join(lines)
PROGRAM = f"""
use holdfast
use holdfast_raw
use holdfast_raw_ensemble
type cell
  real(8) :: depth = 1, speed = 2
end type
type(cell) :: one(1, 1), cells(3, 3)
complex(8) :: z(3, 3) = (1, 2)
{"; ".join(f"{kind}, target :: {name}(2, 2)" for name, kind in KINDS.items())}
type(holdfast_store) :: store
type(holdfast_checkpoints) :: saved
type(holdfast_result) :: r
type(holdfast_result), allocatable :: each(:)
type(raw_result) :: raw
call holdfast_check(store%open())
call holdfast_check(store%checkpoints('model', 1, saved))
{BODY}
r10 = 3
raw = raw_put_array(store%raw, 'old', 3_8, raw_array(c_loc(r10), transfer('V16'//repeat(char(0), 13), ['a']), 2, 2, 2))
r10 = 0
r = store%get_array('old', r10); if (.not. r%ok .or. any(r10 /= 3)) print *, 'V16 as r10'
r = store%get_array('old', r16); if (.not. r%ok) print *, 'V16 as r16'
call holdfast_check(store%close())
end
"""


def scenario(place):
    program = compiled.build(place.root, "typed.f90", PROGRAM, "-ffree-line-length-none")
    code, wrong, errors = compiled.job(1, program)
    assert code == 0, errors
    return wrong


Place.play(scenario)
