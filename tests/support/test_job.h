#pragma once

#include <gmock/gmock.h>

#include <future>

#include "command/system/files.h"
#include "command/system/process.h"
#include "holdfast/store.h"
#include "node/guest/attach.h"
#include "node/rank/rank.h"
#include "tests/support/checks.h"

// Jobs whose ranks a test reaches into. For ranks that are programs, use tools::Job.
namespace holdfast::core {

using Ranks = std::vector<std::unique_ptr<LocalRank>>;
using Opened = std::future<std::unique_ptr<LocalRank>>;
using Adjust = std::function<void(RankConfig&)>;

inline Adjust within(Duration open_timeout) {
  return [open_timeout](RankConfig& config) { config.open_timeout = open_timeout; };
}

// The ranks of one job. They leave together, as the last ones to leave wait for the others.
class Stores : public std::vector<Store> {
 public:
  Stores() = default;
  Stores(Stores&&) = default;
  ~Stores() { leave(); }

  void leave();
};

// A directory, and ranks that meet in it on loopback, as threads of this process.
class TestJob {
 public:
  explicit TestJob(uint32_t size) : size_(size) {}

  [[nodiscard]] std::string dir() const { return scratch_.path() / "job"; }
  [[nodiscard]] RankConfig config(uint32_t rank, const Adjust& adjust = nullptr) const;
  [[nodiscard]] Opened start(uint32_t rank, const Adjust& adjust = nullptr) const;
  [[nodiscard]] std::vector<Opened> start_all(const Adjust& adjust = nullptr,
                                              uint32_t first = 0) const;
  // Leaves the places before `first` empty.
  [[nodiscard]] Ranks open(const Adjust& adjust = nullptr, uint32_t first = 0) const;
  // The same through the public API, which also reads the settings.
  [[nodiscard]] Stores open_stores(const std::function<void(Options&)>& adjust = nullptr) const;

 private:
  tools::ScratchDirectory scratch_;
  uint32_t size_;
};

// A rank in a process of its own, which is killed with this object. Make it before the test starts
// any thread.
class Child : public tools::Process {
 public:
  explicit Child(const RankConfig& config);

  void kill() { finish(); }
  void pause() const;  // Returns once it has stopped.
  void resume() const { signal(SIGCONT); }
};

// Such as "127.0.0.1:40000", where nothing listens.
std::string free_address(const std::string& ip = "127.0.0.1");

// These give the text of the StartError, or kNoError.
inline std::string error_of(const std::function<void()>& action) {
  return thrown<StartError>(action);
}
std::string error_of(Opened opened);
std::vector<std::string> errors_of(std::vector<Opened> opening);

Outcome put(Endpoint& endpoint, std::string key, std::string_view value);
// These two repeat the call while it gives no answer, as it may around a failure.
bool stores(Endpoint& endpoint, const std::string& key, std::string_view value);
std::string fetch(Endpoint& endpoint, const std::string& key);

// Calls close on all of the ranks, and then ends them.
void close_all(Ranks& ranks);
// Ends a rank as a kill would.
void crash(Store& store);

}  // namespace holdfast::core
