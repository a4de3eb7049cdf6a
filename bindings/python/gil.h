#pragma once

#include <cxxabi.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

#include <chrono>
#include <ctime>
#include <memory>

// Sharing the interpreter's lock with the process's other threads.
namespace holdfast::python {

// At exit, Python ends a daemon thread wherever it next takes the GIL, which any Python code may
// do. Unwinding our frames would then touch objects without the GIL, so the thread stays here
// instead. `body` must own no Python object while such code runs.
template <class Body>
auto parking_at_exit(const Body& body) {
  try {
    return body();
  } catch (const abi::__forced_unwind&) {
    for (;;) pause();
  }
}

template <class Body>
auto without_gil(const Body& body) {
  PyThreadState* state = PyEval_SaveThread();
  const auto result = body();
  parking_at_exit([&] { PyEval_RestoreThread(state); });
  return result;
}

// Owns an object of the user's, whose finalizer may be Python code.
struct Release {
  void operator()(PyObject* object) const {
    parking_at_exit([&] { Py_DECREF(object); });
  }
};
using Owned = std::unique_ptr<PyObject, Release>;

// Takes over the result of a function of Python's that may run Python code. Null only if that
// raised nothing.
template <class Make>
Owned owned(const Make& make) {
  Owned object(parking_at_exit(make));
  if (!object && PyErr_Occurred() != nullptr) throw pybind11::error_already_set();
  return object;
}

// Right to a few milliseconds, and cheap enough to read for every call of a batch.
inline std::chrono::nanoseconds rough_now() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Lets other threads run during a long loop. One whose call has ended needs the GIL to return.
class Pace {
 public:
  // Call it once a round. Returns the seconds that the loop has taken so far.
  double step() {
    if (rough_now() - slice_began_ >= kSlice) {
      without_gil([] { return 0; });
      slice_began_ = rough_now();
    }
    return std::chrono::duration<double>(slice_began_ - began_).count();
  }

 private:
  // A thread insists on the GIL only after 5 ms without a release, so shorter slices can starve it.
  static constexpr std::chrono::milliseconds kSlice{15};

  std::chrono::nanoseconds began_ = rough_now();
  std::chrono::nanoseconds slice_began_ = began_;
};

}  // namespace holdfast::python
