#pragma once

#include <filesystem>
#include <fstream>
#include <vector>

#include "examples/tidewater/worker.h"
#include "harness/history/history_file.h"

// The demo's ranks: Tidewater, with its calls and events recorded in the job's directory.
namespace holdfast::cli {

// Ranks keep serving until this key exists, so that the demo can audit the store.
inline constexpr std::string_view kDemoOverKey = "demo/over";

int run_demo_rank(tidewater::Ensemble ensemble, Seconds step_time);

// Writes one client's attempts to a history. It follows one call at a time.
class Recorder {
 public:
  Recorder(Store& store, const std::filesystem::path& dir, bool audit);
  Result operator()(const Call& call);

 private:
  Store& store_;
  core::Member client_;
  bool audit_;
  harness::HistoryWriter history_;
  std::string key_;  // A settle is recorded under the key of its write.
};

// Follows what the ranks report.
class EventLog {
 public:
  explicit EventLog(const std::filesystem::path& dir);
  // The events since the last call.
  std::vector<tidewater::Event> read();

 private:
  std::ifstream file_;
};

}  // namespace holdfast::cli
