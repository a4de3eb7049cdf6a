#include "arguments.h"

#include <cstring>
#include <string>

#include "outcomes.h"
#include "strided.h"

namespace holdfast::python {
namespace {

constexpr int kOpBits = 4;

[[noreturn]] void refuse(const std::string& message) {
  PyErr_Clear();
  raise({.status = HOLDFAST_INVALID_ARGUMENT, .message = message.c_str()});
}

[[noreturn]] void refuse(const std::string& rule, py::handle given) {
  refuse(rule + ", not " + Py_TYPE(given.ptr())->tp_name);
}

template <class Number>
Number number_of(py::handle number, const char* rule) {
  py::detail::make_caster<Number> caster;
  if (!caster.load(number, std::is_floating_point_v<Number>)) refuse(rule);
  return caster;
}

// In a buffer's format, field names stand between colons. Z is a pointer to wide text, unless it
// makes the next number complex.
bool names_pointers(std::string_view format) {
  bool in_name = false;
  for (size_t at = 0; at < format.size(); ++at) {
    if (format[at] == ':') in_name = !in_name;
    if (in_name || std::string_view("OPXZz&").find(format[at]) == std::string_view::npos) continue;
    if (format[at] != 'Z' || format.find_first_of("efdg", at) != at + 1) return true;
  }
  return false;
}

bool ctype_has_pointers(py::handle type) {
  if (py::hasattr(type, "_fields_")) {
    bool has_any = false;
    for (const py::handle base : type.attr("__mro__")) {
      for (const py::handle field : py::getattr(base, "_fields_", py::tuple()))
        has_any |= ctype_has_pointers(py::object(field[py::int_(1)]));
    }
    return has_any;
  }
  if (py::hasattr(type, "contents") || py::hasattr(type, "_restype_")) return true;
  const py::object element = py::getattr(type, "_type_", py::str());
  return py::isinstance<py::str>(element) ? names_pointers(element.cast<std::string>())
                                          : ctype_has_pointers(element);
}

bool hides_elements(py::handle data) {
  PyObject* masked = PyDict_GetItemString(PyImport_GetModuleDict(), "numpy.ma");
  PyObject* numpy = PyDict_GetItemString(PyImport_GetModuleDict(), "numpy");
  if (masked == nullptr || numpy == nullptr) return false;
  const py::object mask = owned(PyObject_CallMethod(masked, "getmask", "(O)", data.ptr()));
  const py::object count = owned(PyObject_CallMethod(numpy, "count_nonzero", "(O)", mask.ptr()));
  return PyObject_IsTrue(count.ptr()) != 0;
}

// From 3.12 on, Python hides the memoryview that a class's __buffer__ returns in such an object.
bool wraps_users_view(PyObject* owner) {
  return owner != nullptr && std::strcmp(Py_TYPE(owner)->tp_name, "_buffer_wrapper") == 0;
}

PyObject* without_wrapper(PyObject* owner) {
  if (!wraps_users_view(owner)) return owner;
  const visitproc take_view = [](PyObject* part, void* found) {
    if (!PyMemoryView_Check(part)) return 0;
    *static_cast<PyObject**>(found) = part;
    return 1;
  };
  Py_TYPE(owner)->tp_traverse(owner, take_view, static_cast<void*>(&owner));
  return owner;
}

// The object whose memory a buffer shows. A PickleBuffer passes its content's buffer on.
py::handle owner_of(const Py_buffer& view) {
  PyObject* owner = without_wrapper(view.obj);
  while (owner != nullptr && PyMemoryView_Check(owner)) {
    owner = without_wrapper(PyMemoryView_GET_BASE(owner));
  }
  return owner != nullptr ? owner : Py_None;
}

py::bytes packed(Py_buffer& view) {
  py::bytes bytes(nullptr, view.len);
  if (PyBuffer_ToContiguous(PyBytes_AS_STRING(bytes.ptr()), &view, view.len, 'C') != 0) {
    throw py::error_already_set();
  }
  return bytes;
}

}  // namespace

Key::Key(py::handle key) : owner_(py::reinterpret_borrow<py::object>(key)) {
  if (PyUnicode_Check(key.ptr())) {
    // As with file names, every key that scan returns as a str can be passed back.
    owner_ = py::reinterpret_steal<py::object>(
        PyUnicode_AsEncodedString(key.ptr(), "utf-8", "surrogateescape"));
    if (!owner_) refuse("the key has a lone surrogate, which UTF-8 cannot hold; pass bytes");
  } else if (PyByteArray_Check(key.ptr()) || PyMemoryView_Check(key.ptr())) {
    owner_ = py::bytes(py::handle(reinterpret_cast<PyObject*>(&PyBytes_Type))(key));
  } else if (!PyBytes_Check(key.ptr())) {
    refuse("a key must be str or bytes", key);
  }
  bytes_ = {PyBytes_AS_STRING(owner_.ptr()), static_cast<size_t>(PyBytes_GET_SIZE(owner_.ptr()))};
}

void check_elements(const Py_buffer& view) {
  const py::handle owner = owner_of(view);
  // Masked arrays and ctypes' classes are made at run time, so other buffers skip the look-ups.
  const bool is_built_in = PyType_HasFeature(Py_TYPE(owner.ptr()), Py_TPFLAGS_HEAPTYPE) == 0;
  // ctypes describes unions and packed structures as plain bytes, and leaves inherited fields out.
  const bool is_ctype = !is_built_in && view.itemsize > 1 && py::hasattr(owner, "_b_base_");
  if (names_pointers(view.format != nullptr ? view.format : "B") ||
      (is_ctype && ctype_has_pointers(py::type::of(owner)))) {
    refuse(
        "pointers and Python objects mean nothing to another process; use an array of numbers, or "
        "pickle it");
  }
  if (!is_built_in && hides_elements(owner)) {
    refuse("a value has no mask, so masked elements would pass for data; use .filled() or .data");
  }
}

double seconds_of(py::handle timeout) {
  if (timeout.is_none()) return HOLDFAST_FOREVER;
  return number_of<double>(timeout, "a timeout must be a number of seconds, or None for ever");
}

py::object ticket_of(holdfast_op op, uint64_t ticket) {
  return (py::int_(ticket) << py::int_(kOpBits)) | py::int_(static_cast<int>(op));
}

Argument::Argument(int op, py::handle key, py::handle data, py::handle number, py::handle timeout)
    : answers(static_cast<holdfast_op>(op)), key_(key) {
  call.op = answers;
  call.key = key_.bytes().data();
  call.key_size = key_.bytes().size();
  if (op == HOLDFAST_PUT || op == HOLDFAST_PUT_IF) take_value(data);
  if (fills_buffer(call.op)) take_buffer(data);
  if (op == HOLDFAST_GET_RANGE) {
    constexpr const char* kRule = "a size must be an int from 0 to 2**64 - 1, or None for all";
    call.capacity = data.is_none() ? SIZE_MAX : number_of<size_t>(data, kRule);
  }
  if (op == HOLDFAST_GET_RANGE || op == HOLDFAST_GET_RANGE_INTO) {
    call.amount = number_of<int64_t>(number, "an offset must be an int from -2**26 to 2**63 - 1");
  }
  const bool is_wait = op == HOLDFAST_WAIT || op == HOLDFAST_WAIT_VERSION;
  if (is_wait) call.timeout = seconds_of(timeout);
  if (op == HOLDFAST_PUT_IF || op == HOLDFAST_ERASE_IF || is_wait) {
    call.version = number_of<uint64_t>(number, "a version must be an int from 0 to 2**64 - 1");
  }
  if (op == HOLDFAST_ADD) {
    call.amount = number_of<int64_t>(number, "an amount must be an int from -2**63 to 2**63 - 1");
  }
  if (op == HOLDFAST_SETTLE) {
    constexpr const char* kRule = "a ticket must be the `ticket` of an Unknown error";
    if (!PyLong_Check(number.ptr())) refuse(kRule, number);
    call.ticket = number_of<uint64_t>(number >> py::int_(kOpBits), kRule);
    answers = static_cast<holdfast_op>((number & py::int_((1 << kOpBits) - 1)).cast<int>());
  }
}

Argument::Argument(const py::tuple& call)
    : Argument(call[0].cast<int>(), call[1], call[2], call[3], call[4]) {}

void Argument::view(py::handle data, const char* what) {
  if (PyObject_CheckBuffer(data.ptr()) == 0) {
    refuse(std::string(what) + " must be bytes, an array of numbers or another buffer", data);
  }
  if (PyObject_GetBuffer(data.ptr(), &view_, PyBUF_FULL_RO) != 0) {
    const std::string reason = py::str(py::error_already_set().value());
    refuse(std::string(what) + " cannot be used as bytes (" + reason +
           "); pass an array of plain numbers");
  }
  check_elements(view_);
}

bool Argument::is_dense(py::handle data) {
  const bool has_other_fields = omits_fields(owner_of(view_), view_);
  if (view_.len == 0 || (!has_other_fields && PyBuffer_IsContiguous(&view_, 'C') != 0)) return true;
  array_ = numpy_view_of(data);
  if (has_other_fields && !array_)
    refuse("the buffer hides some of its fields; pass the NumPy array itself");
  return false;
}

void Argument::take_value(py::handle data) {
  view(data, "a value");
  call.value = view_.buf;
  call.value_size = view_.len;
  // An oversized value is refused before it is read.
  if (view_.len > HOLDFAST_MAX_VALUE_SIZE) return;
  // The next value's __buffer__ may fill the same memory.
  if (is_dense(data) && !wraps_users_view(view_.obj)) return;
  packed_ = array_ ? pack(array_) : packed(view_);
  call.value = PyBytes_AS_STRING(packed_.ptr());
}

void Argument::keep_value(const Argument* before) {
  if (call.value == nullptr || packed_ || call.value_size > HOLDFAST_MAX_VALUE_SIZE ||
      (view_.obj != nullptr && PyBytes_Check(view_.obj)))
    return;
  const bool same = before != nullptr && before->call.value != nullptr && before->packed_ &&
                    before->call.value_size == call.value_size &&
                    std::memcmp(before->call.value, call.value, call.value_size) == 0;
  packed_ = same ? before->packed_ : packed(view_);
  call.value = PyBytes_AS_STRING(packed_.ptr());
  view_.release();
}

void Argument::take_buffer(py::handle data) {
  view(data, "the destination");
  if (view_.readonly != 0) refuse("the destination is read-only; pass a bytearray or an array");
  call.buffer = view_.buf;
  call.capacity = view_.len;
  if (is_dense(data)) return;
  packed_ = py::bytes(nullptr, view_.len);
  call.buffer = PyBytes_AS_STRING(packed_.ptr());
}

holdfast_result Argument::delivered(const holdfast_result& result) const {
  if (!fills_buffer(call.op) || !packed_ || result.status != HOLDFAST_OK) return result;
  if (array_) {
    unpack(array_, static_cast<char*>(call.buffer), result.size);
    return result;
  }
  py::object whole = packed_;
  if (result.size < call.capacity) {
    // What lies beyond the value stays as it is, even within an element.
    whole = packed(view_);
    std::memcpy(PyBytes_AS_STRING(whole.ptr()), call.buffer, result.size);
  }
  if (PyBuffer_FromContiguous(&view_, PyBytes_AS_STRING(whole.ptr()), view_.len, 'C') != 0) {
    throw py::error_already_set();
  }
  return result;
}

}  // namespace holdfast::python
