#pragma once

#include <pybind11/pybind11.h>

#include <chrono>
#include <ctime>

// Sharing the interpreter's lock with the process's other threads.
namespace holdfast::python {

template <class Body>
auto without_gil(const Body& body) {
  PyThreadState* state = PyEval_SaveThread();
  const auto result = body();
  PyEval_RestoreThread(state);
  return result;
}

// Takes over the result of a function of Python's. Null only if that raised nothing.
inline pybind11::object owned(PyObject* made) {
  if (made == nullptr && PyErr_Occurred() != nullptr) throw pybind11::error_already_set();
  return pybind11::reinterpret_steal<pybind11::object>(made);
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
