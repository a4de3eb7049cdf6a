"""Fortran: some call takes a derived type with a pointer or allocatable component, and says OK.

Each call is tried with each form of argument, in a program of its own if the compiler refuses some.
With --control each is given the bytes of a plain type, and must take them.
"""

import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

PROGRAM = """
module model
  use holdfast
  type inner
    integer, allocatable :: depth(:)
  end type
  type state
    type(inner) :: nested
    integer, pointer :: next => null()
  end type
  type holder
    type(state), allocatable :: cube(:, :, :)
  end type
  type(holdfast_store) :: store
  type(holdfast_result) :: r
  type(holdfast_result), allocatable :: each(:)
  type(holdfast_task) :: task
end module
program addresses
  use model
  type(state), target :: one, row(2), grid(2, 2), cube(2, 2, 2)
  type(state), allocatable :: made(:, :, :)
  type(state), pointer :: link(:, :, :)
  type(holder) :: box
  class(state), allocatable :: kin, family(:, :, :)
  class(*), allocatable :: thing, things(:, :, :)
  integer(1) :: bytes(8)
  bytes = transfer([1, 2], bytes)
  made = cshift(cube, 1)
  link => cube
  allocate (box%cube(2, 2, 2), kin, family(2, 2, 2))
  allocate (thing, source=one)
  allocate (things(2, 2, 2), source=one)
  call holdfast_check(store%open())
  call holdfast_check(store%put("k", 0_8))
BODY
  call holdfast_check(store%close())
end program
"""
PUTS = "r = store%put('k', {})", "r = store%put_if('new', {}, 0_8)"
GETS = "r = store%get_into('k', {})", "r = store%get_range_into('k', 0, {})"
BATCHES = (
    "each = store%put_many(holdfast_strings(['k']), {}); r = each(1)",
    "each = store%get_many(holdfast_strings(['k']), {}); r = each(1)",
    "r = store%start_put_many(holdfast_strings(['k']), {}, task)",
)
SCALARS = "one", "row(2)", "one%nested", "kin", "thing"
CUBES = "cube", "cube(::2, :, :)", "made", "link", "box%cube", "family", "things"


def lines(calls, values):
    wrong = ".not. r%ok" if CONTROL else "r%status /= HOLDFAST_INVALID_ARGUMENT"
    given = [call.format("bytes" if CONTROL else value) for call in calls for value in values]
    return [f"{call}; if ({wrong}) print *, {call!r}; r = store%erase('new')" for call in given]


def taken(body, must_compile):
    with tempfile.TemporaryDirectory() as folder:
        text = PROGRAM.replace("BODY", "\n".join(body))
        try:
            program = build(folder, "addresses.f90", text, "-ffree-line-length-none")
        except SystemExit:
            if must_compile:
                raise
            return ""
        code, out, err = job(1, program)
    if code and not out:
        give_up(err)
    return out


wrong = taken(lines(PUTS + GETS, SCALARS + CUBES) + lines(GETS, ["row", "grid"]), True)
for line in lines(PUTS, ["row", "grid"]) + lines(BATCHES, ["row"]):
    wrong += taken([line], CONTROL)
verdict(wrong)
