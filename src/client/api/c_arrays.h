// Translates the C API's arrays, for the calls on arrays and on checkpoints.
#pragma once

#include "client/recipes/arrays.h"
#include "holdfast/ensemble.h"

namespace holdfast::core {

ArrayShape shape_of(const holdfast_array& array);
void describe_array(const ArrayShape& shape, holdfast_array& array);  // All but its data.
const char* elements_of(const holdfast_array* array);
// Has `get` read into the caller's array, or into new memory that the caller then owns.
holdfast_result read_array(const holdfast_slice* slices, size_t slice_count, holdfast_array* given,
                           absl::FunctionRef<Version(const ArrayRead&)> get);

}  // namespace holdfast::core
