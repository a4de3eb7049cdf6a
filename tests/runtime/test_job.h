#pragma once

#include <gmock/gmock.h>
#include <sys/types.h>

#include <future>
#include <string>
#include <vector>

#include "guest/attach.h"
#include "rank/rank.h"
#include "runtime/clock.h"
#include "tools/system/files.h"

namespace holdfast::core {

using Ranks = std::vector<std::unique_ptr<LocalRank>>;
using Opened = std::future<std::unique_ptr<LocalRank>>;

// Far longer than anything should take, even on a busy machine under a sanitizer.
inline constexpr Duration kLong = 30s;

bool eventually(const std::function<bool()>& holds);

Opened open_async(RankConfig config);
// The text of the StartError, or a note that there was none.
std::string error_of(const std::function<void()>& action);
std::string error_of(Opened opened);

Outcome put(Endpoint& endpoint, std::string key, std::string_view value);
// These two repeat the call while it gives no answer, as it may around a failure.
bool stores(Endpoint& endpoint, const std::string& key, std::string_view value);
std::string fetch(Endpoint& endpoint, const std::string& key);

// A directory, and ranks that meet in it on loopback.
class TestJob {
 public:
  explicit TestJob(uint32_t size) : size_(size) {}

  [[nodiscard]] std::string dir() const { return scratch_.path() / "job"; }
  [[nodiscard]] RankConfig config(uint32_t rank) const;
  // Opens ranks from `first` on as threads of this process.
  [[nodiscard]] Ranks open(const std::function<void(RankConfig&)>& adjust = nullptr,
                           uint32_t first = 0) const;

 private:
  tools::ScratchDirectory scratch_;
  uint32_t size_;
};

// Calls close on all of the ranks, and then ends them.
void close_all(Ranks& ranks);

// A process that runs `body` and then sleeps. It is killed with this object. Make it before the
// test starts any thread.
class Child {
 public:
  explicit Child(const std::function<void()>& body);
  explicit Child(const RankConfig& config);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() { kill(); }

  void kill();
  void pause() const;
  void resume() const;

 private:
  pid_t pid_;
};

}  // namespace holdfast::core
