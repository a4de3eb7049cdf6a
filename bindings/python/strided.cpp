#include "strided.h"

#include <algorithm>
#include <cstring>

namespace holdfast::python {
namespace {

// A tile of so many elements stays in the cache on both sides of a transposition.
constexpr py::ssize_t kTileElements = 1 << 15;

py::ssize_t number_in(py::handle object, const char* name) {
  return object.attr(name).cast<py::ssize_t>();
}

py::ssize_t along(py::handle array, const char* name, py::ssize_t axis) {
  return std::abs(array.attr(name)[py::int_(axis)].cast<py::ssize_t>());
}

bool has_gaps(py::handle dtype) {
  const py::object element = dtype.attr("base");  // Of a field that is an array.
  const py::object names = element.attr("names");
  if (names.is_none()) return false;
  py::ssize_t bytes = 0;
  for (const py::handle name : names) {
    const py::object field = element[name];
    if (has_gaps(field)) return true;
    bytes += number_in(field, "itemsize");
  }
  return bytes != number_in(element, "itemsize");
}

py::object dense_like(py::handle array, char* bytes) {
  return py::type::of(array)(array.attr("shape"), array.attr("dtype"),
                             py::memoryview::from_memory(bytes, number_in(array, "nbytes")));
}

// Halves the axis that spans the most memory in both arrays, until a part is one tile.
void copy_by_tiles(py::handle to, py::handle from) {
  if (number_in(to, "size") <= kTileElements) {
    to[py::ellipsis()] = from;
    return;
  }
  std::pair<py::ssize_t, py::ssize_t> widest;  // Its span and its number.
  for (py::ssize_t axis = 0; axis < number_in(to, "ndim"); ++axis) {
    const py::ssize_t stride = std::min(along(to, "strides", axis), along(from, "strides", axis));
    widest = std::max(widest, {(along(to, "shape", axis) - 1) * (stride + 1), axis});
  }
  const py::ssize_t extent = along(to, "shape", widest.second);
  for (const py::slice& half : {py::slice(0, extent / 2, 1), py::slice(extent / 2, extent, 1)}) {
    const auto half_of = [&](py::handle array) -> py::object {
      return array.attr("swapaxes")(0, widest.second)[half];
    };
    copy_by_tiles(half_of(to), half_of(from));
  }
}

}  // namespace

bool omits_fields(py::handle array, const Py_buffer& view) {
  if (view.format == nullptr || std::strchr(view.format, 'T') == nullptr) return false;
  return py::hasattr(array, "dtype") && !py::getattr(array, "base", py::none()).is_none() &&
         has_gaps(array.attr("dtype"));
}

py::object numpy_view_of(py::handle data) {
  try {
    const py::module_ numpy = py::module_::import("numpy");
    // A buffer's format leaves out a gap after the last field, so NumPy's own objects go as they
    // are.
    const bool is_own =
        py::isinstance(data, numpy.attr("ndarray")) || py::isinstance(data, numpy.attr("generic"));
    const auto object = py::reinterpret_borrow<py::object>(data);
    return numpy.attr("asarray")(is_own ? object
                                        : py::object(py::memoryview(object)))[py::ellipsis()];
  } catch (const py::error_already_set& error) {
    if (!error.matches(PyExc_Exception)) throw;
    return {};
  }
}

py::bytes pack(py::handle array) {
  const py::ssize_t size = number_in(array, "nbytes");
  py::bytes bytes(nullptr, size);
  if (has_gaps(array.attr("dtype"))) std::memset(PyBytes_AS_STRING(bytes.ptr()), 0, size);
  copy_by_tiles(dense_like(array, PyBytes_AS_STRING(bytes.ptr())), array);
  return bytes;
}

void unpack(py::handle array, char* bytes, size_t size) {
  if (size == 0) return;
  const auto whole = static_cast<size_t>(number_in(array, "nbytes"));
  if (size == whole) return copy_by_tiles(array, dense_like(array, bytes));
  if (number_in(array, "ndim") == 0) {  // The value ends within this element.
    const py::bytes element = pack(array);
    std::memcpy(PyBytes_AS_STRING(element.ptr()), bytes, size);
    return unpack(array, PyBytes_AS_STRING(element.ptr()), whole);
  }
  const size_t row_bytes = whole / along(array, "shape", 0);
  const auto rows = static_cast<py::ssize_t>(size / row_bytes);
  unpack(py::object(array[py::slice(0, rows, 1)]), bytes, rows * row_bytes);
  unpack(py::object(array[py::make_tuple(rows, py::ellipsis())]), bytes + rows * row_bytes,
         size % row_bytes);
}

}  // namespace holdfast::python
