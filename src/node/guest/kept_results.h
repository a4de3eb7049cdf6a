#pragma once

#include <map>
#include <vector>

#include "protocol/kademlia/layout.h"
#include "wire/packet.h"

namespace holdfast::core {

inline constexpr uint64_t kFewResults = 8;

std::string local_name_of(GuestMark mark);

// A range keeps the results of a guest's writes until a later write releases them, so the last ones
// would stay after the guest has gone. This notes the ranges that may have more than a few.
//
// The end of a connection proves nothing: a proxy may have cut a guest that runs on, and needs
// those results to settle its writes.
class KeptResults {
 public:
  void note(const Call& write, const Layout& layout);
  void note(const GuestHeard& heard);
  void note(GuestMark mark);
  void note_close() { has_closed_ = true; }

  [[nodiscard]] bool is_empty() const { return releases_.empty(); }
  // For a guest whose connection has ended. Settles that release the results which it has heard, or
  // all if it has closed or exited. None of its writes can then happen after them.
  std::vector<Call> take_releases();

 private:
  struct Release {
    Authorship author;  // It releases what the guest has heard.
    std::string key;    // Of the range.
    bool is_worthwhile = false;
  };

  std::map<std::pair<WriteId, RangeId>, Release> releases_;
  std::optional<GuestMark> mark_;  // If it was seen to be held on this host.
  bool has_closed_ = false;
};

}  // namespace holdfast::core
