#pragma once

#include <filesystem>
#include <fstream>
#include <vector>

#include "examples/tidewater/worker.h"
#include "node/runtime/endpoint.h"
#include "testing/harness/history/history_file.h"

// The demo's ranks: Tidewater, and plain calls beside it, recorded in the job's directory.
namespace holdfast::cli {

// Exists once the ensemble has ended.
inline constexpr const char* kDemoDoneKey = "demo/done";
// Ranks keep serving until this key exists, so that the demo can audit the store.
inline constexpr std::string_view kDemoOverKey = "demo/over";

int run_demo_rank(tidewater::Ensemble ensemble, Seconds step_time);

// Makes plain calls, whatever the store's retry_for, and writes them to a history.
class Recorder {
 public:
  Recorder(Store& store, const std::filesystem::path& dir, bool audit);
  core::Outcome run(core::Call call);

 private:
  core::Endpoint& endpoint_;
  core::Member client_;
  bool audit_;
  harness::HistoryWriter history_;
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
