#pragma once

#include <thread>

#include "harness/chaos/plan.h"
#include "harness/history/entry_file.h"
#include "harness/history/history_file.h"
#include "holdfast/store.h"
#include "wire/stats.h"

namespace holdfast::harness {

core::Stats own_stats(Store& store);

// While it exists, notes each view that its rank adopts, and scans the hot keys now and then.
class Observer {
 public:
  Observer(Store& store, const Plan& plan, core::Member self, Time start,
           const std::filesystem::path& views, HistoryWriter& history);

 private:
  void watch_views(const std::stop_token& stop);
  void scan(const std::stop_token& stop);

  Store& store_;
  const Plan& plan_;
  core::Member self_;
  Time start_;
  EntryFile views_;
  HistoryWriter& history_;
  std::jthread watcher_;
  std::jthread scanner_;
};

}  // namespace holdfast::harness
