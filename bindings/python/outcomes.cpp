#include "outcomes.h"

#include <algorithm>
#include <cstring>
#include <memory>

#include "arguments.h"

namespace holdfast::python {
namespace {

class Item {
 public:
  explicit Item(const holdfast_result& result) : result(result) {}
  Item(const Item&) = delete;
  ~Item() { holdfast_release(&result); }

  // Copied on first use, so that a reader of `view` alone never pays for it.
  py::object value() {
    if (!value_) value_ = py::bytes(static_cast<const char*>(result.value), result.size);
    return value_;
  }

  holdfast_result result;

 private:
  py::object value_;
};

struct Loaded {
  uint64_t version;
  size_t size;
  int64_t number;
};

const char* exception_name(holdfast_status status) {
  switch (status) {
    case HOLDFAST_CONFLICT:
      return "Conflict";
    case HOLDFAST_UNAVAILABLE:
      return "Unavailable";
    case HOLDFAST_LOST:
      return "Lost";
    case HOLDFAST_TASK_FAILED:
      return "TaskFailed";
    case HOLDFAST_RETIRED:
      return "Retired";
    case HOLDFAST_TRIMMED:
      return "Trimmed";
    case HOLDFAST_UNKNOWN:
      return "Unknown";
    case HOLDFAST_FULL:
      return "Full";
    case HOLDFAST_INVALID_ARGUMENT:
      return "InvalidArgument";
    case HOLDFAST_CLOSED:
      return "Closed";
    case HOLDFAST_TIMEOUT:
      return "Timeout";
    default:
      return "Error";
  }
}

// Never released, as static objects outlast the interpreter.
py::handle& errors() {
  static py::handle module;
  return module;
}

py::object exception_of(holdfast_op op, const holdfast_result& result) {
  // A message may quote a path that is not UTF-8.
  auto message = py::reinterpret_steal<py::object>(PyUnicode_DecodeUTF8(
      result.message, static_cast<Py_ssize_t>(std::strlen(result.message)), "backslashreplace"));
  if (op == HOLDFAST_GET_INTO && result.size > 0) {
    // Python's own formatting may run a signal handler.
    message = message + py::str(" (" + std::to_string(result.size) + " bytes)");
  }
  const py::object type = errors().attr(exception_name(result.status));
  py::object error = type(message);
  if (result.status == HOLDFAST_CONFLICT) error.attr("version") = result.version;
  if (result.status == HOLDFAST_UNKNOWN) error.attr("ticket") = ticket_of(op, result.ticket);
  return error;
}

[[noreturn]] void raise_exception(const py::object& error) {
  PyErr_SetObject(py::type::handle_of(error).ptr(), error.ptr());
  throw py::error_already_set();
}

template <class Read, class Get>
void define_read(py::class_<Read>& type, const Get& get) {
  type.def_property_readonly("version", [get](const Read& read) { return get(read).version; })
      .def_property_readonly("size", [get](const Read& read) { return get(read).size; })
      .def_property_readonly(
          "whole_size",
          [get](const Read& read) { return std::max<size_t>(get(read).size, get(read).number); },
          "The size of the whole value, of which a range is a part.")
      .def("__repr__", [](const py::object& read) {
        return py::str("<holdfast.{} of {} bytes, version {}>")
            .format(py::type::handle_of(read).attr("__name__"), read.attr("size"),
                    read.attr("version"));
      });
}

}  // namespace

void define_outcomes(py::module_& module) {
  errors() = py::module_::import("holdfast.errors").release();
  py::class_<Item> item(module, "Item", py::buffer_protocol(), "A value and its version.");
  define_read(item, [](const Item& read) { return read.result; });
  item.def_property_readonly("value", &Item::value, "The value, as bytes.")
      .def_property_readonly(
          "view", [](const py::object& self) { return py::memoryview(self); },
          "The value as a read-only memoryview, without a copy.")
      .def_buffer([](Item& read) {
        return py::buffer_info(static_cast<const uint8_t*>(read.result.value),
                               static_cast<py::ssize_t>(read.result.size));
      });
  py::class_<Loaded> loaded(module, "Loaded", "What get_into read.");
  define_read(loaded, [](const Loaded& read) { return read; });
}

void raise(const holdfast_result& result) {
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  raise_exception(exception_of(HOLDFAST_GET, result));
}

holdfast_result checked(const holdfast_result& result) {
  if (result.status != HOLDFAST_OK || PyErr_Occurred() != nullptr) raise(result);
  return result;
}

py::object outcome_of(holdfast_op op, const holdfast_result& result) {
  const bool erases = op == HOLDFAST_ERASE || op == HOLDFAST_ERASE_IF;
  if (result.status == HOLDFAST_NOT_FOUND && erases) return py::bool_(false);
  if (result.status == HOLDFAST_NOT_FOUND || result.status == HOLDFAST_TIMEOUT ||
      result.status == HOLDFAST_CANCELLED) {
    return py::none();
  }
  if (result.status != HOLDFAST_OK) return exception_of(op, result);
  if (result.owner != nullptr) return py::cast(std::make_unique<Item>(result));
  if (fills_buffer(op)) return py::cast(Loaded{result.version, result.size, result.number});
  if (op == HOLDFAST_ADD) return py::int_(result.number);
  if (erases) return py::bool_(true);
  return py::int_(result.version);
}

py::object returned(holdfast_op op, const holdfast_result& result) {
  if (result.status == HOLDFAST_INTERRUPTED || PyErr_Occurred() != nullptr) {
    holdfast_result unwanted = result;
    holdfast_release(&unwanted);
    raise(result);
  }
  py::object outcome = outcome_of(op, result);
  if (PyExceptionInstance_Check(outcome.ptr())) raise_exception(outcome);
  return outcome;
}

}  // namespace holdfast::python
