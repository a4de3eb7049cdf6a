#pragma once

#include <map>
#include <set>

#include "client/recipes/uploads.h"

// Applies the rule of uploads.h to chunks and lists of uploads that were found among the keys.
namespace holdfast::core {

struct UploadKey {
  std::string key;
  Version version = 0;
  Version head = 0;  // For a list, the version of the array's own key.

  auto operator<=>(const UploadKey&) const = default;
};

// Frees the chunks that dead writers and plain writes of an array's key have left. Each rank runs
// one over the ranges that it leads.
class UploadSweep {
 public:
  // Between runs. The upload of a rank that is down is closed if it is not renewed for so long.
  static constexpr Duration kPeriod = std::chrono::seconds(4);
  // The same for any other writer, as nobody knows when a guest dies. It is far longer than a chunk
  // takes on the slowest link.
  static constexpr Duration kPatience = std::chrono::seconds(60);

  explicit UploadSweep(Client& client, Duration patience = kPatience)
      : client_(client), patience_(patience) {}

  // It makes calls only for keys that have changed since the last run, and for open uploads. What
  // fails is left to the next run.
  void run(const std::vector<UploadKey>& found, const Crew& crew);

 private:
  struct Sighting {
    uint64_t renewals = 0;
    Time since;
  };
  using Sightings = std::map<uint64_t, Sighting>;  // Of an array's open uploads, by ID.
  struct Known {
    std::set<UploadKey> checked;
    Sightings open;
  };

  void sweep(const std::string& array, const std::set<UploadKey>& keys, const Crew& crew);
  [[nodiscard]] Duration patience_with(const Owner& writer, const Crew& crew) const;

  Client& client_;
  Duration patience_;
  uint64_t losses_ = 0;
  std::map<std::string, Known> known_;  // By array.
};

// What an erase_prefix finds. It must not erase chunks as it finds them, since it may miss a head
// that names them, or that is about to.
class ArrayRemains {
 public:
  bool take(std::string_view key);  // False unless it is a chunk or a list of uploads.
  // Sweeps, once the heads that were found are erased. Puts that are under way begin again, once.
  void free(Client& client) const;

 private:
  std::map<std::string, std::vector<ChunkName>> chunks_;  // By array.
};

}  // namespace holdfast::core
