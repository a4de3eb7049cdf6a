#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "client/config/options.h"
#include "node/directory/store_reports.h"
#include "protocol/membership/view/view.h"

namespace holdfast::core {

// Tells the `holdfast run` or `launch` above a rank how its store stands; see store_reports.h.
class LauncherReporter {
 public:
  explicit LauncherReporter(const RankOptions& options);

  [[nodiscard]] StoreReport report_on(const View& view, StoreReport::Stage stage) const;
  // Throws StartError if its launcher runs on this host, and cannot be told of a new store.
  void tell(StoreReport report, bool has_launched = false, bool is_seated = false) const;
  void tell(const CloseReport& report) const;
  // For a store that is open and has reached no launcher, once its directory has lost files.
  void leave_again() const;

 private:
  struct Unheard {
    std::mutex mutex;
    std::optional<StoreReport> open_store;
    bool is_witness = false;  // One of the few ranks that report even if they find no folder.
  };

  [[nodiscard]] bool send(StoreReport report) const;
  [[nodiscard]] bool leave_in_folders(StoreReport report, bool is_witness) const;

  bool is_first_rank_;
  uint32_t size_of_job_;
  std::string directory_;
  std::string inbox_;
  std::string launchers_directory_;
  std::string turn_of_launch_;  // Empty unless this is under `holdfast launch`.
  std::shared_ptr<Unheard> unheard_ = std::make_shared<Unheard>();  // Copies share it.
};

}  // namespace holdfast::core
