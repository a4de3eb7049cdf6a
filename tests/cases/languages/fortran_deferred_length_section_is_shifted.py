"""Fortran: for `names(2:3)` of a `character(:)` array, a call takes `names(1:2)`.

A bare section may be refused, as keys also by the compiler. Through `holdfast_strings` each must
give its own elements, as values and as keys. With --control the strings have a fixed length.
"""

import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

SECTIONS = {
    "names(2:3)": "bbcc",
    "names(4:1:-2)": "ddbb",
    "names([3, 1])": "ccaa",
    "names(2:3)(1:1)": "bc",
    "x%names(2:3)": "bbcc",
    "x%names(2:1:-1)": "bbaa",
    "table(2, :)": "bbdd",
    "table(:, 2)": "ccdd",
}
STRINGS = f"character({2 if CONTROL else ':'}), allocatable"
PROGRAM = f"""
program shifted
  use holdfast
  type box
    {STRINGS} :: names(:)
  end type
  type(box) :: x
  type(holdfast_store) :: store
  type(holdfast_result) :: r
  type(holdfast_result), allocatable :: each(:)
  {STRINGS} :: names(:), table(:, :)
  names = ["aa", "bb", "cc", "dd"]
  x%names = names
  table = reshape(["aa", "bb", "cc", "dd"], [2, 2])
  call holdfast_check(store%open())
BODY
  call holdfast_check(store%close())
contains
  subroutine expect(key, wanted, what)
    character(*), intent(in) :: key, wanted, what
    r = store%get(key)
    if (.not. r%ok) r%value = "nothing"
    if (r%value /= wanted) print *, what, " stored ", r%value, " in ", key, ", not ", wanted
    r = store%erase(key)
  end subroutine
end program
"""
BARE_VALUES = """
  r = store%put("k", {section})
  if (r%ok) call expect("k", "{both}", "a bare {section}")
  each = store%put_many(holdfast_strings(["k"]), {section})
  if (each(1)%ok) call expect("k", "{both}", "a batch of a bare {section}")
"""
BARE_GET = """
  call holdfast_check(store%put("k", "1122"))
  r = store%get_into("k", names(2:3))
  if (names(1) /= "aa" .or. (r%ok .neqv. names(3) == "22")) print *, "get_into set ", names
"""
BARE_KEYS = """
  each = store%put_many(names(2:3), [0_1, 49_1])
  call expect("cc", "1", "a batch with bare keys")
"""
THROUGH_FUNCTION = """
  call holdfast_check(store%put("k", holdfast_strings({section})))
  call expect("k", "{both}", "{section}")
  each = store%put_many(holdfast_strings({section}), holdfast_strings({section}))
  each = store%get_many(holdfast_strings({section}))
  if (each(1)%value//each(2)%value /= "{both}") print *, "get_many of {section} is wrong"
  call expect("{first}", "{first}", "a batch of {section}")
  call expect("{second}", "{second}", "a batch of {section}")
"""


def for_each_section(text):
    return "".join(
        text.format(section=section, both=both, first=both[:half], second=both[half:])
        for section, both in SECTIONS.items()
        for half in [len(both) // 2]
    )


def wrong_with(body, level, must_compile=True):
    with tempfile.TemporaryDirectory() as folder:
        try:
            program = build(folder, "shifted.f90", PROGRAM.replace("BODY", body), level)
        except SystemExit:
            if must_compile:
                raise
            return ""
        code, out, err = job(1, program)
    if code and not out:
        give_up(err)
    return out.strip()


ALL_BUT_KEYS = for_each_section(THROUGH_FUNCTION + BARE_VALUES) + BARE_GET
verdict(
    wrong_with(BARE_KEYS, "-O0", must_compile=False)
    or wrong_with(ALL_BUT_KEYS, "-O0")
    or wrong_with(ALL_BUT_KEYS, "-Ofast")
)
