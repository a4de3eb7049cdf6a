// Passes arrays and names to the calls of holdfast/ensemble.h.
#pragma once

#include <pybind11/stl.h>

#include <algorithm>
#include <tuple>

#include "arguments.h"
#include "handle.h"
#include "holdfast/ensemble.h"

namespace holdfast::python {

// The address, type, order and shape of an array that the caller keeps alive.
using Description = std::tuple<uintptr_t, std::string, int, std::vector<int64_t>>;
using Slices = std::vector<std::tuple<int, int64_t, int64_t, int64_t>>;

inline holdfast_array array_of(const Description& description) {
  const auto& [address, type, order, shape] = description;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): NumPy gives no other kind of pointer.
  holdfast_array array{.data = reinterpret_cast<void*>(address),
                       .order = static_cast<holdfast_order>(order),
                       .dimensions = static_cast<int>(shape.size())};
  type.copy(array.type, sizeof array.type - 1);
  std::copy_n(shape.begin(), std::min(shape.size(), std::size(array.shape)), array.shape);
  return array;
}

inline Description description_of(const holdfast_array& array) {
  return {reinterpret_cast<uintptr_t>(array.data),
          array.type,
          array.order,
          {array.shape, array.shape + array.dimensions}};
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
  return py::make_tuple(description_of(array), owner);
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

}  // namespace holdfast::python
