#pragma once

#include <memory>

#include "handle.h"
#include "holdfast/log.h"

namespace holdfast::python {

// A list of (index, bytes) and the index to read on from; or None if the read ends NOT_FOUND.
template <class Read>
py::object read_records(const Read& read) {
  holdfast_records records{};
  const Handle<holdfast_records> owner(&records, holdfast_free_records);
  const holdfast_result result = without_gil([&] { return read(&records); });
  if (result.status == HOLDFAST_NOT_FOUND) return py::none();
  checked(result);
  py::list pairs;
  for (const holdfast_record& item : std::span(records.items, records.count)) {
    pairs.append(
        py::make_tuple(item.index, py::bytes(static_cast<const char*>(item.data), item.size)));
  }
  return py::make_tuple(pairs, records.next);
}

}  // namespace holdfast::python
