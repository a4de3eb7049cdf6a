#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "wire/saving.h"

// Ranks tell their launcher of each store, as the job's directory may be emptied or taken. They do
// so by a Unix socket, and through a ReportFolder only where that does not reach.
namespace holdfast::core {

struct StoreReport {
  enum class Stage : uint8_t {
    kProposed,  // It is about to be put on record. It may never run.
    kOpen,      // It takes writes.
    kClosed,
    kLast = kClosed
  };
  uint64_t launch = 0;
  Stage stage = Stage::kProposed;
  std::string directory;  // Absolute.
  SaveState saving;
  uint64_t replaces = 0;  // As in SavePlan.
  // Its size, if it is of all the ranks that the receiver itself has started. Otherwise it counts
  // only in the receiver's own directory.
  uint32_t size_of_job = 0;
  bool is_direct = false;  // The rank has reached this launcher, and so is shown to be its own.
  HOLDFAST_FIELDS(launch, stage, directory, saving, replaces, size_of_job, is_direct)
};

// A rank's `close` has seen its store end. The job's record may say so only later.
struct CloseReport {
  uint64_t launch = 0;
  Rank rank;  // As the program counts.
  auto operator<=>(const CloseReport&) const = default;
  HOLDFAST_FIELDS(launch, rank)
};

// Of the socket by which a launcher is found by descendants that lack its variables.
std::string inbox_name_of(pid_t launcher);

// False if no process of this user takes it on this host. If `listener` is not 0, it must be that.
bool send_report(const std::string& inbox, const StoreReport& report, pid_t listener = 0);
bool send_report(const std::string& inbox, const CloseReport& report, pid_t listener = 0);

// One launcher's folder in HOLDFAST_DIR. Nothing here throws.
class ReportFolder {
 public:
  ReportFolder(const std::filesystem::path& directory, const std::string& name);
  static std::vector<ReportFolder> all_in(const std::filesystem::path& directory);
  // For stores that have found no launcher's folder, which may have been removed.
  static ReportFolder of_unheard(const std::filesystem::path& directory);

  void create() const;  // By the launcher, before it starts a rank.
  void remove() const;
  [[nodiscard]] bool exists() const;
  // Whether it has kept all that was added since create().
  [[nodiscard]] bool is_whole() const;
  bool add(const StoreReport& report) const;  // NOLINT(modernize-use-nodiscard)
  // Creates the folder, and forgets a store that has ended well, as most have no launcher.
  void keep_while_unsaved(const StoreReport& report) const;
  [[nodiscard]] std::vector<StoreReport> reports() const;  // Oldest first.

 private:
  explicit ReportFolder(std::filesystem::path path) : path_(std::move(path)) {}
  [[nodiscard]] std::filesystem::path place_of(uint64_t launch, StoreReport::Stage stage) const;

  std::filesystem::path path_;
};

}  // namespace holdfast::core
