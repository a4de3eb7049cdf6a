#include "ensemble_calls.h"

#include <pybind11/stl.h>

#include <algorithm>
#include <deque>

#include "arguments.h"
#include "ensemble_arguments.h"
#include "handle.h"
#include "holdfast/binding.h"
#include "holdfast/ensemble.h"
#include "records.h"

namespace holdfast::python {
namespace {

uint64_t put_array(const py::capsule& store, py::handle key, const Description& description) {
  const holdfast_array array = array_of(description);
  return checked(on_name(holdfast_put_array, store, key, &array)).version;
}

uint64_t put_in_chunks(const py::capsule& store, py::handle key, const Description& bytes,
                       std::optional<uint64_t> version) {
  const holdfast_array array = array_of(bytes);
  return checked(on_name(holdfast_put_in_chunks, store, key, array.data,
                         static_cast<size_t>(array.shape[0]), version ? &*version : nullptr))
      .version;
}

bool names_chunks(std::string_view value) {
  return holdfast_names_chunks(value.data(), value.size()) != 0;
}

py::object get_array(const py::capsule& store, py::handle name, const Slices& slices,
                     const Description& into) {
  const Key key(name);
  auto* raw = store.get_pointer<holdfast_store>();
  return read(slices, into, [&](auto... rest) {
    return holdfast_get_array(raw, key.bytes().data(), key.bytes().size(), rest...);
  });
}

// The size, version, type and shape, or None.
py::object stat_key(const py::capsule& store, py::handle key) {
  holdfast_array array{};
  const holdfast_result result = on_name(holdfast_stat, store, key, &array);
  if (result.status == HOLDFAST_NOT_FOUND) return py::none();
  return py::make_tuple(checked(result).size, result.version, std::string(array.type),
                        std::vector(array.shape, array.shape + array.dimensions));
}

py::object erase_array(const py::capsule& store, py::handle key) {
  return returned(HOLDFAST_ERASE, on_name(holdfast_erase_array, store, key));
}

py::object get_as_one_value(const py::capsule& store, py::handle key) {
  return returned(HOLDFAST_GET, on_name(holdfast_get_as_one_value, store, key));
}

py::tuple source_of(const py::capsule& store) {
  auto* raw = store.get_pointer<holdfast_store>();
  holdfast_source source{};
  checked(without_gil([&] { return holdfast_source_of(raw, &source); }));
  return py::make_tuple(py::bytes(source.directory), source.id, source.is_snapshot != 0,
                        py::bytes(source.prefix, source.prefix_size), source.is_read_only != 0,
                        source.retry_for);
}

// The answer, and the mark of the present.
std::pair<bool, uint64_t> was_reset_since(const py::capsule& store, uint64_t mark) {
  auto* raw = store.get_pointer<holdfast_store>();
  uint64_t now = 0;
  const auto result =
      checked(without_gil([&] { return holdfast_was_reset_since(raw, mark, &now); }));
  return {result.number != 0, now};
}

std::vector<int> barrier(const py::capsule& store, py::handle name, py::handle timeout) {
  std::vector<int> ranks(holdfast_size(store.get_pointer<holdfast_store>()));
  const holdfast_result result =
      on_name(holdfast_barrier, store, name, seconds_of(timeout), ranks.data(), ranks.size());
  ranks.resize(std::min(checked(result).size, ranks.size()));
  return ranks;
}

struct Ledger {
  static Ledger open(const py::capsule& store, py::handle name, int64_t count, py::handle lease,
                     bool grows) {
    return {open_handle(holdfast_ledger_free,
                        grows ? holdfast_ledger_open_growing : holdfast_ledger_open, store, name,
                        count, seconds_of(lease))};
  }

  void set_max_crashes(int64_t count) const {
    checked(without_gil([&] { return holdfast_ledger_set_max_crashes(raw.get(), count); }));
  }

  // The claim is appended to `won`, as a pending signal's exception would drop a returned one.
  void claim(py::list won) const {
    holdfast_claim claim{};
    const auto result = without_gil([&] { return holdfast_ledger_claim(raw.get(), &claim); });
    if (result.status == HOLDFAST_NOT_FOUND) return;
    checked(result);
    won.append(claim);
  }

  void give_back(holdfast_claim claim) const {
    checked(holdfast_ledger_give_back(raw.get(), &claim));
  }

  [[nodiscard]] bool renew(holdfast_claim claim) const {
    return checked(without_gil([&] { return holdfast_ledger_renew(raw.get(), &claim); })).number !=
           0;
  }

  // A win is appended to `won`, as a pending signal's exception would drop a returned one.
  void finish(holdfast_claim& claim, py::handle result, py::handle more, py::list won) const {
    const Argument value(HOLDFAST_PUT, py::bytes("result"), result, py::int_(0), py::none());
    std::deque<std::string> copies;  // A sequence may make each element in the place of the last.
    std::vector<holdfast_payload> payloads;
    for (const py::handle each : more) {
      const Argument element(HOLDFAST_PUT, py::bytes("payload"), each, py::int_(0), py::none());
      const std::string& copy = copies.emplace_back(
          std::string_view(static_cast<const char*>(element.call.value), element.call.value_size));
      payloads.push_back({copy.data(), copy.size()});
    }
    const holdfast_result finished = without_gil([&] {
      return holdfast_ledger_finish_with(raw.get(), &claim, value.call.value, value.call.value_size,
                                         payloads.data(), payloads.size());
    });
    if (checked(finished).number != 0) won.append(true);
  }

  // The index goes in `given`, for the same reason.
  void add(py::handle payload, py::list given) const {
    const Argument bytes(HOLDFAST_PUT, py::bytes("payload"), payload, py::int_(0), py::none());
    const holdfast_result added = without_gil(
        [&] { return holdfast_ledger_add(raw.get(), bytes.call.value, bytes.call.value_size); });
    given.append(checked(added).number);
  }

  void give_back_added(py::handle payload, int64_t index) const {
    const Argument bytes(HOLDFAST_PUT, py::bytes("payload"), payload, py::int_(0), py::none());
    checked(
        holdfast_ledger_give_back_added(raw.get(), bytes.call.value, bytes.call.value_size, index));
  }

  void seal() const {
    checked(without_gil([&] { return holdfast_ledger_seal(raw.get()); }));
  }

  [[nodiscard]] py::object payload(int64_t index) const {
    return returned(HOLDFAST_GET,
                    without_gil([&] { return holdfast_ledger_payload(raw.get(), index); }));
  }

  [[nodiscard]] py::object result(int64_t index) const {
    return returned(HOLDFAST_GET,
                    without_gil([&] { return holdfast_ledger_result(raw.get(), index); }));
  }

  [[nodiscard]] py::object results(int64_t from, int64_t stop) const {
    return read_records([&](holdfast_records* records) {
      return holdfast_ledger_results(raw.get(), from, stop, records);
    });
  }

  [[nodiscard]] int64_t progress() const {
    return checked(without_gil([&] { return holdfast_ledger_progress(raw.get()); })).number;
  }

  [[nodiscard]] std::vector<int64_t> failed() const {
    for (std::vector<int64_t> indices;;) {
      const holdfast_result result = without_gil(
          [&] { return holdfast_ledger_failed(raw.get(), indices.data(), indices.size()); });
      const bool has_all = checked(result).size <= indices.size();
      indices.resize(result.size);
      if (has_all) return indices;
    }
  }

  [[nodiscard]] int64_t retry_failed() const {
    return checked(without_gil([&] { return holdfast_ledger_retry_failed(raw.get()); })).number;
  }

  void retire() const {
    checked(without_gil([&] { return holdfast_ledger_retire(raw.get()); }));
  }

  Handle<holdfast_ledger> raw;
};

}  // namespace

void define_ensemble(py::module_& module) {
  module.def("put_array", put_array)
      .def("put_in_chunks", put_in_chunks)
      .def("names_chunks", names_chunks)
      .def("get_array", get_array)
      .def("stat", stat_key)
      .def("erase_array", erase_array)
      .def("get_as_one_value", get_as_one_value)
      .def("check_elements", [](const py::buffer& data) { check_elements(*data.request().view()); })
      .def("set_thread_retry_for",
           [](double seconds) { checked(holdfast_set_thread_retry_for(seconds)); })
      .def("was_reset_since", was_reset_since)
      .def("source_of", source_of)
      .def("barrier", barrier);
  py::class_<holdfast_claim>(module, "Claim").def_readonly("index", &holdfast_claim::index);
  py::class_<Ledger>(module, "Ledger")
      .def(py::init(&Ledger::open))
      .def("claim", &Ledger::claim)
      .def("give_back", &Ledger::give_back)
      .def("renew", &Ledger::renew)
      .def("finish", &Ledger::finish)
      .def("add", &Ledger::add)
      .def("give_back_added", &Ledger::give_back_added)
      .def("seal", &Ledger::seal)
      .def("payload", &Ledger::payload)
      .def("result", &Ledger::result)
      .def("results", &Ledger::results)
      .def("progress", &Ledger::progress)
      .def("set_max_crashes", &Ledger::set_max_crashes)
      .def("failed", &Ledger::failed)
      .def("retry_failed", &Ledger::retry_failed)
      .def("retire", &Ledger::retire);
}

}  // namespace holdfast::python
