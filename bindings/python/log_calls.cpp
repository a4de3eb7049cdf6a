#include "ensemble_arguments.h"
#include "ensemble_calls.h"
#include "holdfast/binding.h"
#include "records.h"

namespace holdfast::python {
namespace {

struct Log {
  static Log open(const py::capsule& store, py::handle name) {
    return {open_handle(holdfast_log_free, holdfast_log_open, store, name)};
  }

  [[nodiscard]] Log new_reader() const {
    holdfast_log* reader = nullptr;
    checked(holdfast_log_new_reader(raw.get(), &reader));
    return {{reader, holdfast_log_free}};
  }

  // The position goes in `given`, as a pending signal's exception would drop a returned one.
  void append(py::handle record, py::list given) const {
    const Argument bytes = argument_of(record);
    given.append(number_from(holdfast_log_append, bytes.call.value, bytes.call.value_size));
  }

  void give_back(py::handle record, int64_t position) const {
    const Argument bytes = argument_of(record);
    checked(holdfast_log_give_back(raw.get(), bytes.call.value, bytes.call.value_size, position));
  }

  [[nodiscard]] py::object read(int64_t from, int64_t most, py::handle timeout) const {
    return read_records([&, seconds = seconds_of(timeout)](holdfast_records* records) {
      return holdfast_log_read(raw.get(), from, most, seconds, records);
    });
  }

  [[nodiscard]] int64_t first() const { return number_from(holdfast_log_first); }
  [[nodiscard]] int64_t end() const { return number_from(holdfast_log_end); }
  void trim(int64_t before) const { number_from(holdfast_log_trim, before); }

  static Argument argument_of(py::handle record) {
    return {HOLDFAST_PUT, py::bytes("record"), record, py::int_(0), py::none()};
  }
  template <class Function, class... Rest>
  int64_t number_from(Function function, Rest... rest) const {  // NOLINT(modernize-use-nodiscard)
    return checked(without_gil([&] { return function(raw.get(), rest...); })).number;
  }

  Handle<holdfast_log> raw;
};

}  // namespace

void define_log(py::module_& module) {
  py::class_<Log>(module, "Log")
      .def(py::init(&Log::open))
      .def("new_reader", &Log::new_reader)
      .def("append", &Log::append)
      .def("give_back", &Log::give_back)
      .def("read", &Log::read)
      .def("first", &Log::first)
      .def("end", &Log::end)
      .def("trim", &Log::trim);
}

}  // namespace holdfast::python
