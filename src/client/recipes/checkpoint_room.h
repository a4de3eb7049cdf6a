#pragma once

#include "client/recipes/checkpoint_record.h"
#include "client/recipes/client.h"

namespace holdfast::core {

// Whether the store's free memory would hold one more save and all the unfinished ones, as if none
// of their parts were stored yet. Writers that run ahead then take at most about half of it.
bool has_room_to_run_ahead(Client& client, const CheckpointRecord& record, uint32_t keep,
                           uint64_t part_bytes);

}  // namespace holdfast::core
