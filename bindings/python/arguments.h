#pragma once

#include <pybind11/pybind11.h>

#include <string_view>

#include "gil.h"
#include "holdfast/holdfast.h"

// From Python's objects to the C API's arguments. Errors raise InvalidArgument.
namespace holdfast::python {

namespace py = pybind11;

// The bytes of a key or prefix: a str as UTF-8, or bytes.
class Key {
 public:
  explicit Key(py::handle key);
  [[nodiscard]] std::string_view bytes() const { return bytes_; }

 private:
  py::object owner_;
  std::string_view bytes_;
};

// Refuses pointers and masked elements, behind any number of wrappers.
void check_elements(const Py_buffer& view);

// None is for ever.
double seconds_of(py::handle timeout);

inline bool fills_buffer(holdfast_op op) {
  return op == HOLDFAST_GET_INTO || op == HOLDFAST_GET_RANGE_INTO;
}

// One call, which keeps the memory that it points to in place.
class Argument {
 public:
  // `data` is the value, the buffer or a range's size; `number` the version, amount, offset or
  // ticket.
  Argument(int op, py::handle key, py::handle data, py::handle number, py::handle timeout);
  // From a holdfast.Call.
  explicit Argument(const py::tuple& call);
  Argument(const Argument&) = delete;
  ~Argument() = default;

  // Copies the value if its owner could still change it, as a generator that refills one buffer
  // does. It shares the copy of the call `before` if that is the same.
  void keep_value(const Argument* before);

  [[nodiscard]] bool is_packed() const { return static_cast<bool>(packed_); }

  // Every result passes through here. It fills a destination that is not contiguous in C order
  // element by element, as put reads one, so that any array comes back as it was put.
  [[nodiscard]] holdfast_result delivered(const holdfast_result& result) const;

  holdfast_call call{};
  holdfast_op answers;  // The call whose result this returns: for a settle, the write.

 private:
  struct View : Py_buffer {
    View() : Py_buffer{} {}
    View(const View&) = delete;
    ~View() { release(); }
    void release() { PyBuffer_Release(this); }
  };

  void view(py::handle data, const char* what);
  // Whether the buffer's memory can be used as it lies. If not, it sets `array_` if it can.
  bool is_dense(py::handle data);
  void take_value(py::handle data);
  void take_buffer(py::handle data);

  Key key_;
  mutable View view_;  // Before 3.11, Python's copying functions take no const view.
  py::object array_;   // The same memory as NumPy sees it.
  py::object packed_;  // Stands in for a value or destination that is not contiguous in C order,
  // or for a value that is kept.
};

// A Python ticket also names its write's op, which decides what settle returns.
py::object ticket_of(holdfast_op op, uint64_t ticket);

}  // namespace holdfast::python
