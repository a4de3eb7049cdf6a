"""A random array of any kind and layout changes on its way from Python through Fortran, C++ or the
command, and back.
"""

import os
import random
import subprocess

import numpy

import holdfast
from compiled import build
from place import HOLDFAST, Place

ARRAYS = 80
KINDS = {
    "i1": ("integer(1)", "std::int8_t"),
    "i2": ("integer(2)", "std::int16_t"),
    "i4": ("integer(4)", "std::int32_t"),
    "i8": ("integer(8)", "std::int64_t"),
    "f4": ("real(4)", "float"),
    "f8": ("real(8)", "double"),
    "c8": ("complex(4)", "std::complex<float>"),
    "c16": ("complex(8)", "std::complex<double>"),
}
draw = random.Random(1)


def random_array():
    """Its elements are above 0, and it is permuted, reversed and byte-swapped at random."""
    axes = draw.randint(1, 7)
    shape = [draw.choice([0] + [1, 2, 3] * 8) for _ in range(axes)]
    kind = numpy.dtype(draw.choice(list(KINDS))).newbyteorder(draw.choice("<>"))
    cells = numpy.array([draw.randint(1, 100) for _ in range(numpy.prod(shape))])
    array = (cells * (1 + 2j if kind.kind == "c" else 1)).astype(kind).reshape(shape)
    array = array.transpose(draw.sample(range(axes), axes))
    return array[tuple(slice(None, None, draw.choice([1, 1, -1])) for _ in range(axes))]


def in_fortran(key, array):
    """Reads into a section with random bounds and strides, and stores that in three ways."""
    bounds, section = [], []
    for extent in array.shape:
        low, step = draw.randint(-3, 3), draw.choice([1, 1, 2, -1, -2])
        first = low + draw.randint(0, 1)
        last = first + (extent - 1) * abs(step)
        bounds.append(f"{low}:{max(last, first) + draw.randint(0, 1)}")
        section.append(f"{first}:{last}:{step}" if step > 0 else f"{last}:{first}:{step}")
    part, any_shape = f"field({', '.join(section)})", ", ".join(":" * array.ndim)
    return f"""
  block
    {KINDS[array.dtype.str[1:]][0]}, allocatable :: field({any_shape}), copy({any_shape})
    allocate (field({", ".join(bounds)}), copy({", ".join(map(str, array.shape))}))
    field = 0
    call holdfast_check(store%get_array("{key}", {part}))
    copy({any_shape}) = {part}
    call holdfast_check(store%put("{key}/F/copy", copy))
    call holdfast_check(store%put_array("{key}/fortran", {part}))
    if (count(field /= 0) /= {array.size}) error stop "get_array wrote into the gaps of {key}"
    field = 0
    call holdfast_check(store%get_into("{key}/F/copy", {part}))
    call holdfast_check(store%put("{key}/F/section", {part}))
    if (count(field /= 0) /= {array.size}) error stop "get_into wrote into the gaps of {key}"
  end block"""


FORTRAN = """
program through
  use holdfast
  type(holdfast_store) :: store
  call holdfast_check(store%%attach())%s
  call holdfast_check(store%%close())
end program
"""
CPP = """
#include <holdfast/store.h>
#include <complex>
using holdfast::Order;
template <class T>
void pass(holdfast::Store& store, std::string key) {
  for (const auto& [order, name] : {std::pair(Order::kC, "/C/"), {Order::kFortran, "/F/"}}) {
    const auto array = store.get_array<T>(key, {}, order).value();
    const std::vector<std::int64_t> shape(array.shape().begin(), array.shape().end());
    std::vector<T> copy(array.elements().size());
    store.get_array(key, holdfast::ArrayView(copy, shape, order)).check();
    store.put(key + name + "vector", copy).check();
    store.put_array(key + name + "cpp", holdfast::ArrayView(array.elements(), shape, order)).check();
  }
}
int main() {
  holdfast::Store store = holdfast::Store::attach().value();
  %s
}
"""


def scenario(place):
    arrays = {f"a{index}": random_array() for index in range(ARRAYS)}
    assert any(array.size == 0 for array in arrays.values())
    os.environ.update(place.env(log="off"))
    with holdfast.open(rank=0, size=1, retry_for=60) as store:
        for key, array in arrays.items():
            store.put_array(key, array)
        fortran = "".join(in_fortran(*each) for each in arrays.items())
        cpp = "".join(
            f'pass<{KINDS[a.dtype.str[1:]][1]}>(store, "{k}");' for k, a in arrays.items()
        )
        for name, text, *flags in (
            ("through.f90", FORTRAN % fortran, "-ffree-line-length-none"),
            ("through.cpp", CPP % cpp),
        ):
            program = build(place.root, name, text, *flags)
            if subprocess.run(program, env=place.env(retry_for=60)).returncode:
                return f"{name} failed"
        for key, given in arrays.items():
            array = given.astype(given.dtype.newbyteorder("="))
            command = {"stdout": subprocess.PIPE, "check": True}
            got = subprocess.run([HOLDFAST, "get", f"{key}/C/vector"], **command).stdout
            subprocess.run([HOLDFAST, "put", f"{key}/C/command"], input=got, **command)
            for name in ("F/copy", "F/section", "F/vector", "C/vector", "C/command"):
                if store[f"{key}/{name}"] != array.tobytes(order=name[0]):
                    return f"{key}/{name} has other bytes than {array!r}"
            for name in ("fortran", "F/cpp", "C/cpp"):
                got = store.get_array(f"{key}/{name}")
                if got.dtype != array.dtype or not numpy.array_equal(got, array):
                    return f"{key}/{name} is {got!r}, not {array!r}"


Place.play(scenario)
