#include "ensemble_arguments.h"
#include "ensemble_calls.h"

namespace holdfast::python {
namespace {

struct Checkpoints {
  static Checkpoints open(const py::capsule& store, py::handle name, int64_t parts, int64_t keep) {
    return {open_handle(free, holdfast_checkpoints_open, store, name, parts, keep)};
  }

  static void free(holdfast_checkpoints* raw) {
    without_gil([&] { return holdfast_checkpoints_free(raw), 0; });
  }

  static std::optional<int64_t> step_in(const holdfast_result& result) {
    if (result.status == HOLDFAST_NOT_FOUND) return std::nullopt;
    return checked(result).number;
  }

  [[nodiscard]] std::optional<int64_t> resume(int64_t life) const {
    return step_in(without_gil([&] { return holdfast_checkpoints_resume(raw.get(), life); }));
  }

  void put(int64_t step, int64_t part, const Description& description) const {
    const holdfast_array array = array_of(description);
    checked(without_gil([&] { return holdfast_checkpoints_put(raw.get(), step, part, &array); }));
  }

  [[nodiscard]] std::optional<int64_t> latest() const {
    return step_in(without_gil([&] { return holdfast_checkpoints_latest(raw.get()); }));
  }

  [[nodiscard]] py::object get(int64_t step, int64_t part, const Slices& slices,
                               const Description& into) const {
    return read(slices, into, [&](auto... rest) {
      return holdfast_checkpoints_get(raw.get(), step, part, rest...);
    });
  }

  Handle<holdfast_checkpoints> raw;
};

}  // namespace

void define_checkpoints(py::module_& module) {
  py::class_<Checkpoints>(module, "Checkpoints")
      .def(py::init(&Checkpoints::open))
      .def("put", &Checkpoints::put)
      .def("resume", &Checkpoints::resume)
      .def("latest", &Checkpoints::latest)
      .def("get", &Checkpoints::get);
}

}  // namespace holdfast::python
