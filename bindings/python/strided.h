#pragma once

#include <pybind11/pybind11.h>

// Copies between dense bytes in C order and a buffer of any layout. NumPy does that many times
// faster than Python's own helpers, and lets other threads run. No Python code runs in pack or
// unpack, so no signal's handler can raise in them.
namespace holdfast::python {

namespace py = pybind11;

// Whether `array` is a NumPy view whose elements have bytes outside their fields. These may be
// other fields of the array, as in cells[["depth", "speed"]].
bool omits_fields(py::handle array, const Py_buffer& view);

// A NumPy array of the same memory. It is null if NumPy is missing or cannot read the buffer.
py::object numpy_view_of(py::handle data);

// Bytes outside the fields become 0.
py::bytes pack(py::handle array);
// Sets the array's first `size` bytes in C order, except those outside its fields.
void unpack(py::handle array, char* bytes, size_t size);

}  // namespace holdfast::python
