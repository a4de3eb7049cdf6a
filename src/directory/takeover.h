#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "base/checksum.h"

namespace holdfast::core {

// Files by which a launcher tells whether another job has taken its directory. Ranks that lack its
// turn may still be its own, behind a wrapper or on another machine. So it disowns a store only if
// the directory has also lost its record since the launcher came. A failure to write is ignored.
class TakeoverMarks {
 public:
  explicit TakeoverMarks(const std::filesystem::path& directory)
      : folder_(directory.empty() ? directory : directory / "holdfast.marks" / "turns") {}

  void mark_launcher(const std::string& turn) const {
    if (!turn.empty()) write(name_of(turn), "");
  }
  // Rank 0 has started that store. `turn` is empty if it knows of no launcher.
  void mark_store(uint64_t launch, const std::string& turn) const {
    write(kStoreMark, fmt::format("{} {}\n", launch, name_of(turn)));
  }
  // The record has been removed, so what follows need not come from the launchers that were here.
  void forget_all() const {
    std::error_code ignored;
    if (!folder_.empty()) remove_all(folder_, ignored);
  }

  // Whether that store is not the one of the launcher with this turn.
  [[nodiscard]] bool is_anothers(uint64_t launch, const std::string& turn) const {
    if (turn.empty() || folder_.empty()) return false;
    // Opening the folder gets past an NFS client's memory of a name that was missing.
    std::error_code ignored;
    const std::filesystem::directory_iterator afresh(folder_, ignored);
    if (exists(folder_ / name_of(turn), ignored)) return false;
    uint64_t started = 0;
    std::string starter;
    std::ifstream(folder_ / kStoreMark) >> started >> starter;
    return started == launch && starter != name_of(turn);
  }

 private:
  static constexpr const char* kStoreMark = "store";

  static std::string name_of(const std::string& turn) { return fmt::format("{:x}", hash_of(turn)); }

  void write(const std::string& name, const std::string& text) const {
    if (folder_.empty()) return;
    std::error_code ignored;
    create_directory(folder_.parent_path(), ignored);
    create_directory(folder_, ignored);
    std::ofstream(folder_ / name) << text;
  }

  std::filesystem::path folder_;
};

}  // namespace holdfast::core
