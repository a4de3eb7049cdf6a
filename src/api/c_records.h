#pragma once

#include "holdfast/log.h"
#include "recipes/record_batch.h"

namespace holdfast::core {

// The caller frees them with holdfast_free_records.
holdfast_records hand_over(RecordBatch batch);

}  // namespace holdfast::core
