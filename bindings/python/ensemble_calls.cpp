#include "ensemble_calls.h"

#include <pybind11/stl.h>

#include <algorithm>
#include <tuple>

#include "arguments.h"
#include "handle.h"
#include "holdfast/binding.h"
#include "holdfast/ensemble.h"

namespace holdfast::python {
namespace {

// The address, type, order and shape of an array that the caller keeps alive.
using Description = std::tuple<uintptr_t, std::string, int, std::vector<int64_t>>;
using Slices = std::vector<std::tuple<int, int64_t, int64_t, int64_t>>;

holdfast_array array_of(const Description& description) {
  const auto& [address, type, order, shape] = description;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): NumPy gives no other kind of pointer.
  holdfast_array array{.data = reinterpret_cast<void*>(address),
                       .order = static_cast<holdfast_order>(order),
                       .dimensions = static_cast<int>(shape.size())};
  type.copy(array.type, sizeof array.type - 1);
  std::copy_n(shape.begin(), std::min(shape.size(), std::size(array.shape)), array.shape);
  return array;
}

// The description of what was read, and the owner of its elements if the library made room; or
// None.
template <class Get>
py::object read(const Slices& given, const Description& into, const Get& get) {
  std::vector<holdfast_slice> slices;
  for (const auto& [kind, start, stop, step] : given) {
    slices.push_back({static_cast<holdfast_slice_kind>(kind), start, stop, step});
  }
  holdfast_array array = array_of(into);
  const bool is_callers = array.data != nullptr;
  const auto result = without_gil([&] { return get(slices.data(), slices.size(), &array); });
  if (result.status == HOLDFAST_NOT_FOUND) return py::none();
  py::object owner = py::none();
  if (!is_callers && array.data != nullptr) {
    owner = py::capsule(array.data, [](void* data) {
      holdfast_array owned{.data = data};
      holdfast_free_array(&owned);
    });
  }
  checked(result);
  return py::make_tuple(Description{reinterpret_cast<uintptr_t>(array.data),
                                    array.type,
                                    array.order,
                                    {array.shape, array.shape + array.dimensions}},
                        owner);
}

// Runs `call` with a store and a name, without the GIL.
template <class Call, class... Rest>
holdfast_result on_name(Call call, const py::capsule& store, py::handle name, Rest... rest) {
  const Key key(name);
  auto* raw = store.get_pointer<holdfast_store>();
  return without_gil([&] { return call(raw, key.bytes().data(), key.bytes().size(), rest...); });
}

template <class Raw, class Open, class... Rest>
Handle<Raw> open_handle(void (*free)(Raw*), Open open, const py::capsule& store, py::handle name,
                        Rest... rest) {
  Raw* raw = nullptr;
  const holdfast_result result = on_name(open, store, name, rest..., &raw);
  Handle<Raw> handle(raw, free);
  checked(result);
  return handle;
}

uint64_t put_array(const py::capsule& store, py::handle key, const Description& description) {
  const holdfast_array array = array_of(description);
  return checked(on_name(holdfast_put_array, store, key, &array)).version;
}

py::object get_array(const py::capsule& store, py::handle name, const Slices& slices,
                     const Description& into) {
  const Key key(name);
  auto* raw = store.get_pointer<holdfast_store>();
  return read(slices, into, [&](auto... rest) {
    return holdfast_get_array(raw, key.bytes().data(), key.bytes().size(), rest...);
  });
}

py::object erase_array(const py::capsule& store, py::handle key) {
  return returned(HOLDFAST_ERASE, on_name(holdfast_erase_array, store, key));
}

py::object get_as_one_value(const py::capsule& store, py::handle key) {
  return returned(HOLDFAST_GET, on_name(holdfast_get_as_one_value, store, key));
}

std::vector<int> barrier(const py::capsule& store, py::handle name, py::handle timeout) {
  std::vector<int> ranks(holdfast_size(store.get_pointer<holdfast_store>()));
  const holdfast_result result =
      on_name(holdfast_barrier, store, name, seconds_of(timeout), ranks.data(), ranks.size());
  ranks.resize(std::min(checked(result).size, ranks.size()));
  return ranks;
}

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

struct Ledger {
  static Ledger open(const py::capsule& store, py::handle name, int64_t count, py::handle lease) {
    return {open_handle(holdfast_ledger_free, holdfast_ledger_open, store, name, count,
                        seconds_of(lease))};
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
  void finish(holdfast_claim& claim, py::handle result, py::list won) const {
    const Argument value(HOLDFAST_PUT, py::bytes("result"), result, py::int_(0), py::none());
    const holdfast_result finished = without_gil([&] {
      return holdfast_ledger_finish(raw.get(), &claim, value.call.value, value.call.value_size);
    });
    if (checked(finished).number != 0) won.append(true);
  }

  [[nodiscard]] py::object result(int64_t index) const {
    return returned(HOLDFAST_GET,
                    without_gil([&] { return holdfast_ledger_result(raw.get(), index); }));
  }

  [[nodiscard]] int64_t progress() const {
    return checked(without_gil([&] { return holdfast_ledger_progress(raw.get()); })).number;
  }

  void retire() const {
    checked(without_gil([&] { return holdfast_ledger_retire(raw.get()); }));
  }

  Handle<holdfast_ledger> raw;
};

}  // namespace

void define_ensemble(py::module_& module) {
  module.def("put_array", put_array)
      .def("get_array", get_array)
      .def("erase_array", erase_array)
      .def("get_as_one_value", get_as_one_value)
      .def("barrier", barrier);
  py::class_<Checkpoints>(module, "Checkpoints")
      .def(py::init(&Checkpoints::open))
      .def("put", &Checkpoints::put)
      .def("resume", &Checkpoints::resume)
      .def("latest", &Checkpoints::latest)
      .def("get", &Checkpoints::get);
  py::class_<holdfast_claim>(module, "Claim").def_readonly("index", &holdfast_claim::index);
  py::class_<Ledger>(module, "Ledger")
      .def(py::init(&Ledger::open))
      .def("claim", &Ledger::claim)
      .def("give_back", &Ledger::give_back)
      .def("renew", &Ledger::renew)
      .def("finish", &Ledger::finish)
      .def("result", &Ledger::result)
      .def("progress", &Ledger::progress)
      .def("retire", &Ledger::retire);
}

}  // namespace holdfast::python
