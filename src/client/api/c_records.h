#pragma once

#include "client/recipes/record_batch.h"
#include "holdfast/log.h"

namespace holdfast::core {

// The caller frees them with holdfast_free_records.
holdfast_records hand_over(RecordBatch batch);

}  // namespace holdfast::core
