#pragma once

#include <chrono>
#include <filesystem>
#include <future>
#include <set>

#include "base/types.h"

namespace holdfast::tools {

// Tells a store of the thin ranks that have exited for good. A job starts without its thin ranks,
// so it would wait for one that never opened it for the whole of HOLDFAST_TIMEOUT.
class ThinExits {
 public:
  // Any rank, by the program's number.
  void note(core::Rank rank) {
    if (exited_.insert(rank).second) unmarked_.insert(rank);
  }
  void review(const std::filesystem::path& directory);  // Does not block.

 private:
  struct Told {
    uint64_t launch = 0;
    std::set<core::Rank> ranks;
  };
  static Told tell(const std::filesystem::path& directory, const std::set<core::Rank>& exited,
                   Told told);

  std::set<core::Rank> exited_;
  std::set<core::Rank> unmarked_;  // Those that no review has seen yet.
  Told told_;
  std::future<Told> telling_;
  std::chrono::steady_clock::time_point next_;
};

}  // namespace holdfast::tools
