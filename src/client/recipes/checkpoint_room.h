#pragma once

#include "client/recipes/checkpoint_series.h"

namespace holdfast::core {

// Whether the store's free memory would hold one more save and all the unfinished ones, as if none
// of their parts were stored yet. Writers that run ahead then take at most about half of it.
// The same holds for what is left of each limit above the checkpoints' name.
bool has_room_to_run_ahead(const CheckpointSeries& series, const CheckpointRecord& record,
                           uint32_t keep, uint64_t part_bytes);

}  // namespace holdfast::core
