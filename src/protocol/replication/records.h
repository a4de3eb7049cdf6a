#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "wire/replication_messages.h"

namespace holdfast::core {

// The results of a range's committed writes, kept until their origins release them, so that each
// write happens once however often it is sent. An origin releases results with its next write,
// so what stays is at most what it wrote here while its oldest call was open.
class Records {
 public:
  [[nodiscard]] const WriteResult* find(const WriteId& id) const;
  // Whether the origin has released this write or has restarted. Its result may be gone, so a
  // late duplicate must not be taken for a new write.
  [[nodiscard]] bool is_stale(const WriteId& id) const;
  void add(const Entry& entry);
  // Adds what was known of an origin before all the entries that have been added.
  void add_earlier(const OriginImage& image);

  [[nodiscard]] size_t size() const;
  [[nodiscard]] std::vector<OriginImage> image() const;

 private:
  struct Origin {
    Incarnation incarnation;
    uint64_t released = 0;
    absl::InlinedVector<std::pair<uint64_t, WriteResult>, 1> results;  // By rising number.

    [[nodiscard]] auto lower_bound(uint64_t number) const {
      return std::ranges::lower_bound(results, number, {}, [](const auto& r) { return r.first; });
    }
  };

  absl::flat_hash_map<Rank, Origin> origins_;
};

}  // namespace holdfast::core
