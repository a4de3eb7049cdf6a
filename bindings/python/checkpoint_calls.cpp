#include "ensemble_arguments.h"
#include "ensemble_calls.h"
#include "holdfast/binding.h"

namespace holdfast::python {
namespace {

// A communicator of mpi4py, as the context of a holdfast_group.
struct Communicator {
  // An interrupted process takes part too, so its pending exception is set aside meanwhile.
  static int all_gather(void* context, const void* mine, void* all, size_t size) {
    auto& self = *static_cast<Communicator*>(context);
    const py::gil_scoped_acquire gil;
    const py::error_scope pending;
    const auto bytes = static_cast<py::ssize_t>(size);
    try {
      self.gather(py::memoryview::from_memory(mine, bytes),
                  py::memoryview::from_memory(all, bytes * self.size));
      return 0;
    } catch (const py::error_already_set&) {
      self.failure = std::current_exception();
      return 1;
    }
  }

  py::handle gather;
  int size = 0;
  std::exception_ptr failure;
};

struct Fields {
  static Fields make() { return {create(holdfast_fields_free, holdfast_fields_create)}; }

  template <class Add, class... Rest>
  void add_by(Add add, std::string_view name, Rest... rest) const {
    checked(without_gil([&] { return add(raw.get(), name.data(), name.size(), rest...); }));
  }

  void add(const std::string& name, const Description& description) const {
    const holdfast_array array = array_of(description);
    add_by(holdfast_fields_add, name, &array);
  }

  void add_bytes(const std::string& name, const py::bytes& value) const {
    const std::string_view bytes = value;
    add_by(holdfast_fields_add_bytes, name, bytes.data(), bytes.size());
  }

  void add_file(const std::string& name, const std::string& path) const {
    add_by(holdfast_fields_add_file, name, path.c_str());
  }

  [[nodiscard]] py::object names() const {
    return returned(HOLDFAST_GET, holdfast_fields_names(raw.get()));
  }

  [[nodiscard]] Description view(const std::string& name) const {
    holdfast_array array{};
    checked(holdfast_fields_view(raw.get(), name.data(), name.size(), &array));
    return description_of(array);
  }

  Handle<holdfast_fields> raw;
};

struct Checkpoints {
  static Checkpoints open(const py::capsule& store, py::handle name, int64_t parts, int64_t keep) {
    return {open_handle(holdfast_checkpoints_free, holdfast_checkpoints_open, store, name, parts,
                        keep)};
  }

  static std::optional<int64_t> step_in(const holdfast_result& result) {
    if (result.status == HOLDFAST_NOT_FOUND) return std::nullopt;
    return checked(result).number;
  }

  [[nodiscard]] std::optional<int64_t> resume(int64_t life, int64_t at_most) const {
    return step_in(run(holdfast_checkpoints_resume_at_most, life, at_most));
  }

  [[nodiscard]] std::optional<int64_t> resume_alone(int64_t at_most) const {
    return step_in(run(holdfast_checkpoints_resume_alone_at_most, at_most));
  }

  [[nodiscard]] std::optional<int64_t> resume_all(py::handle timeout, int64_t at_most) const {
    return step_in(run(holdfast_checkpoints_resume_all_at_most, seconds_of(timeout), at_most));
  }

  [[nodiscard]] std::optional<int64_t> resume_member(int64_t at_most) const {
    return step_in(run(holdfast_checkpoints_resume_member_at_most, at_most));
  }

  [[nodiscard]] std::optional<int64_t> resume_group(int rank, int size, py::handle gather,
                                                    int64_t at_most) const {
    Communicator communicator{gather, size, nullptr};
    const holdfast_group group{rank, size, Communicator::all_gather, &communicator};
    const holdfast_result result = run(holdfast_checkpoints_resume_group_at_most, &group, at_most);
    if (communicator.failure) std::rethrow_exception(communicator.failure);
    return step_in(result);
  }

  [[nodiscard]] std::vector<int> ranks() const {
    std::vector<int> met;
    const auto list = [&] { return holdfast_checkpoints_ranks(raw.get(), met.data(), met.size()); };
    met.resize(checked(without_gil(list)).size);
    checked(without_gil(list));
    return met;
  }

  template <class Call, class... Rest>
  holdfast_result run(Call call, Rest... rest) const {
    return without_gil([&] { return call(raw.get(), rest...); });
  }

  template <auto kPut>
  void put(int64_t step, int64_t part, const Description& description) const {
    const holdfast_array array = array_of(description);
    checked(run(kPut, step, part, &array));
  }

  template <auto kPut>
  void put_fields(int64_t step, int64_t part, const Fields& fields) const {
    checked(run(kPut, step, part, fields.raw.get()));
  }

  void put_file(int64_t step, int64_t part, const std::string& path) const {
    checked(run(holdfast_checkpoints_put_file, step, part, path.c_str()));
  }

  void wait(py::handle timeout) const {
    checked(run(holdfast_checkpoints_wait, seconds_of(timeout)));
  }

  void give_up(int64_t step) const { checked(run(holdfast_checkpoints_give_up, step)); }

  [[nodiscard]] std::optional<int64_t> parts_of(int64_t step) const {
    return step_in(run(holdfast_checkpoints_parts_of, step));
  }

  [[nodiscard]] std::optional<int64_t> latest() const {
    return step_in(without_gil([&] { return holdfast_checkpoints_latest(raw.get()); }));
  }

  [[nodiscard]] std::vector<int64_t> steps() const {
    for (std::vector<int64_t> whole(64);;) {
      const size_t count =
          checked(run(holdfast_checkpoints_steps, whole.data(), whole.size())).size;
      const bool has_all = count <= whole.size();
      whole.resize(count);
      if (has_all) return whole;
    }
  }

  [[nodiscard]] py::object get(int64_t step, int64_t part, const Slices& slices,
                               const Description& into) const {
    return read(slices, into, [&](auto... rest) {
      return holdfast_checkpoints_get(raw.get(), step, part, rest...);
    });
  }

  [[nodiscard]] py::object get_field(int64_t step, int64_t part, const std::string& name,
                                     const Slices& slices, const Description& into) const {
    return read(slices, into, [&](auto... rest) {
      return holdfast_checkpoints_get_field(raw.get(), step, part, name.data(), name.size(),
                                            rest...);
    });
  }

  [[nodiscard]] bool get_fields(int64_t step, int64_t part, const Fields& fields) const {
    return step_in(run(holdfast_checkpoints_get_fields, step, part, fields.raw.get())).has_value();
  }

  [[nodiscard]] bool get_file(int64_t step, int64_t part, const std::string& path,
                              const std::string& name) const {
    return step_in(run(holdfast_checkpoints_get_file, step, part, path.c_str(), name.data(),
                       name.size()))
        .has_value();
  }

  [[nodiscard]] py::object field_names(int64_t step, int64_t part) const {
    return returned(HOLDFAST_GET, run(holdfast_checkpoints_field_names, step, part));
  }

  Handle<holdfast_checkpoints> raw;
};

}  // namespace

void define_checkpoints(py::module_& module) {
  py::class_<Fields>(module, "Fields")
      .def(py::init(&Fields::make))
      .def("add", &Fields::add)
      .def("add_bytes", &Fields::add_bytes)
      .def("add_file", &Fields::add_file)
      .def("names", &Fields::names)
      .def("view", &Fields::view);
  py::class_<Checkpoints>(module, "Checkpoints")
      .def(py::init(&Checkpoints::open))
      .def("put", &Checkpoints::put<holdfast_checkpoints_put>)
      .def("start_put", &Checkpoints::put<holdfast_checkpoints_start_put>)
      .def("put_fields", &Checkpoints::put_fields<holdfast_checkpoints_put_fields>)
      .def("start_put_fields", &Checkpoints::put_fields<holdfast_checkpoints_start_put_fields>)
      .def("put_file", &Checkpoints::put_file)
      .def("wait", &Checkpoints::wait)
      .def("give_up", &Checkpoints::give_up)
      .def("parts_of", &Checkpoints::parts_of)
      .def("get_field", &Checkpoints::get_field)
      .def("get_fields", &Checkpoints::get_fields)
      .def("get_file", &Checkpoints::get_file)
      .def("field_names", &Checkpoints::field_names)
      .def("resume", &Checkpoints::resume)
      .def("resume_alone", &Checkpoints::resume_alone)
      .def("resume_all", &Checkpoints::resume_all)
      .def("resume_member", &Checkpoints::resume_member)
      .def("resume_group", &Checkpoints::resume_group)
      .def("ranks", &Checkpoints::ranks)
      .def("latest", &Checkpoints::latest)
      .def("steps", &Checkpoints::steps)
      .def("get", &Checkpoints::get);
}

}  // namespace holdfast::python
