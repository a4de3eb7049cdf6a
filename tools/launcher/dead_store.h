#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/types.h"

namespace holdfast::tools {

// When all ranks die, but not at once, a restart may rejoin before the last has gone. It then keeps
// alive a store that has lost its data, or that the other restarts can neither join nor replace.
// This tells the launcher to end such ranks (JobNotes::is_stranded), so that the job resumes from
// its snapshot.
class DeadStoreWatch {
 public:
  // It may take seconds once all `size` ranks have been restarted. True if it has given a store up.
  bool review(const std::filesystem::path& directory, uint32_t size);

  static constexpr const char* kNews =
      "all ranks have died, and those that rejoined meanwhile cannot carry the store; restarting "
      "them too";

 private:
  std::chrono::steady_clock::time_point next_look_;
  std::optional<std::pair<uint64_t, core::Epoch>> stuck_in_;  // The launch and its view.
};

}  // namespace holdfast::tools
