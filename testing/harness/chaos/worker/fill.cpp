// --fill-to, for machines that can hold more data while calm than through faults.
#include <fmt/format.h>

#include "testing/harness/chaos/worker/worker.h"

namespace holdfast::harness {

// A rank stops at the first block that it cannot store. The report then finds too few keys audited.
std::vector<uint64_t> Worker::fill() {
  constexpr uint64_t kBlocksInShare = 8;
  const uint64_t blocks = plan_.fill_blocks();
  const uint64_t shares = (blocks + kBlocksInShare - 1) / kBlocksInShare;
  const Time begin = wall_time();
  std::vector<uint64_t> stored;
  while (const std::optional<uint64_t> share = draw_share("fill", shares)) {
    caller_.work_until(begin + Duration(plan_.storing_time(plan_.fill_bytes()) * *share / shares));
    for (uint64_t block = *share; block < blocks; block += shares) {
      const uint64_t index = plan_.blocks().keys + block;
      const Response response = caller_.run(blocks_.put(index), wall_time() + kStoringPatience);
      if (response.status != core::Status::kOk) {
        fmt::print(stderr, "holdfast: rank {} stops filling, as a put of {} ended {}\n",
                   self_.rank.value, blocks_.key(index), name_of(response.status));
        return stored;
      }
      stored.push_back(index);
    }
  }
  return stored;
}

}  // namespace holdfast::harness
