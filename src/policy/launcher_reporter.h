#pragma once

#include <string>

#include "config/options.h"
#include "directory/store_reports.h"
#include "membership/view/view.h"

namespace holdfast::core {

// Tells the `holdfast run` or `launch` above a rank how its store stands; see store_reports.h.
class LauncherReporter {
 public:
  explicit LauncherReporter(const RankOptions& options);

  [[nodiscard]] StoreReport report_on(const View& view, StoreReport::Stage stage) const;
  // Throws StartError if its launcher runs on this host, and cannot be told of a new store.
  void tell(StoreReport report, bool has_launched = false) const;

 private:
  [[nodiscard]] bool send(StoreReport report) const;
  [[nodiscard]] bool leave_in_folders(StoreReport report) const;

  bool is_first_rank_;
  uint32_t size_of_job_;
  std::string directory_;
  std::string inbox_;
  std::string launchers_directory_;
  std::string turn_of_launch_;  // Empty unless this is under `holdfast launch`.
};

}  // namespace holdfast::core
