#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "command/launcher/store_inbox.h"
#include "node/directory/directory.h"

namespace holdfast::tools {

// Which stores are a launcher's own, and whether they are saved. It goes by what its ranks have
// told it, as its directory may have been emptied or taken. Copies share what they have heard.
class OwnStores {
 public:
  // The record of `earlier_launch` is left from before. `name` is that of its ReportFolder.
  OwnStores(const std::filesystem::path& directory, uint64_t earlier_launch,
            const std::string& name)
      : directory_(directory), earlier_launch_(earlier_launch), folder_(directory, name) {}

  [[nodiscard]] StoreInbox& inbox() const { return *inbox_; }
  [[nodiscard]] const core::ReportFolder& folder() const { return folder_; }
  [[nodiscard]] const std::filesystem::path& directory() const { return directory_; }

  // Whose the store is that has been found in the launcher's directory.
  enum class Whose : uint8_t { kOwn, kEarlier, kAnothers };
  [[nodiscard]] Whose whose(uint64_t launch) const;
  [[nodiscard]] std::optional<core::JobRecord> record_at_home() const;  // If it is its own.

  // These also count stores in other directories, if they are of all the job's `size` ranks.
  [[nodiscard]] bool has_any(uint32_t size) const { return !stores(size).empty(); }
  // The record in its own directory, or else the newest that still stands elsewhere.
  [[nodiscard]] std::optional<core::JobRecord> last_record(uint32_t size) const;
  // The directories of those that have yet to close and have a place to be saved in. That is its
  // own series, or for the first of them the launcher's. The one at home comes first.
  [[nodiscard]] std::vector<std::filesystem::path> open_stores(uint32_t size) const;
  // For ranks that have ended. Empty only if each store is shown to have all that it owed.
  [[nodiscard]] std::string why_any_unsaved(uint32_t size) const;

 private:
  [[nodiscard]] std::vector<core::StoreReport> all_told() const;
  [[nodiscard]] bool may_be_own(uint64_t launch) const;
  [[nodiscard]] std::vector<core::StoreReport> stores(uint32_t size) const;

  std::filesystem::path directory_;
  uint64_t earlier_launch_;
  core::ReportFolder folder_;
  std::shared_ptr<StoreInbox> inbox_ = std::make_shared<StoreInbox>();
};

}  // namespace holdfast::tools
