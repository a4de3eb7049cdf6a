#pragma once

#include "command/batch/dispatch.h"
#include "command/batch/noticeboard.h"
#include "command/system/errand.h"
#include "protocol/membership/view/view.h"

namespace holdfast::tools {

// A node is mute if its rank serves but its reports have stopped, as when it has lost the shared
// file system. Its member can then neither be heard nor restarted, and it cannot read an eviction.
// So it is drained through the store, and is then lost like any drained node.
class MuteNodes {
 public:
  // Returns those that have been mute for `lost_after`. Call it once in each round of an ensemble.
  std::vector<const Slot*> count_round(const Roster& roster, const Evidence& evidence,
                                       core::Duration lost_after);
  // Drains one of those at a time, and fills in Evidence::stuck_nodes. `layout` is the store's.
  void review(const Noticeboard& board, const Orders& orders, const Roster& roster,
              const core::Layout* layout, Evidence& evidence);

 private:
  std::map<std::string, uint32_t> rounds_;
  std::set<std::string> stuck_;
  std::string draining_;
  std::optional<Errand> drain_;
};

}  // namespace holdfast::tools
