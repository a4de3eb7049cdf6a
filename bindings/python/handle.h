#pragma once

#include "gil.h"
#include "holdfast/handles.h"
#include "outcomes.h"

namespace holdfast::python {

using detail::Handle;

template <class Raw, class Create>
Handle<Raw> create(void (*free)(Raw*), const Create& create) {
  Raw* raw = nullptr;
  const holdfast_result result = without_gil([&] { return create(&raw); });
  Handle<Raw> handle(raw, free);
  checked(result);
  return handle;
}

}  // namespace holdfast::python
