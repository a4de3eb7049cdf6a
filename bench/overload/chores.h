#pragma once

#include "bench/overload/keys.h"
#include "bench/overload/outcomes.h"
#include "bench/overload/queue_target.h"

// What a caller does besides offering a load. Each takes its arguments from an order of job.py's.
namespace holdfast::bench {

// Makes `count` calls in blocking batches of `depth`, for at most `seconds`. As the manual says, it
// repeats what ended Unavailable and settles what ended Unknown.
Outcomes run_batches(holdfast_store* store, const Keys& keys, const Json& order);
// Puts new keys of `size` bytes until the store is full, and then erases the share `erase` of them.
Outcomes fill_and_thin(holdfast_store* store, const Json& order);
// Submits `count` waits that nothing will ever end.
Outcomes start_waits(holdfast_queue* queue, const Json& order);
Outcomes save_snapshot(holdfast_store* store, const Json& order);

}  // namespace holdfast::bench
