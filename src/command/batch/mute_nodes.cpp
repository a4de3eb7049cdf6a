#include "command/batch/mute_nodes.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace holdfast::tools {

std::vector<const Slot*> MuteNodes::count_round(const Roster& roster, const Evidence& evidence,
                                                core::Duration lost_after) {
  const auto reports = [&](const auto& counted) {
    const auto health = evidence.nodes.find(counted.first);
    return health == evidence.nodes.end() || health->second < NodeHealth::kQuiet;
  };
  std::erase_if(rounds_, reports);
  std::erase_if(stuck_, [&](const std::string& node) { return !rounds_.contains(node); });
  const StoreNews& store = evidence.store;
  std::vector<const Slot*> mute;
  if (!store.is_running || store.is_unreachable || store.is_loading) return mute;
  for (const Slot& slot : roster.slots) {
    const NodeHealth health = evidence.nodes.at(slot.node);
    const bool is_quiet = health == NodeHealth::kQuiet || health == NodeHealth::kSilent;
    if (is_quiet && !store.down.contains(slot.resident())) mute.push_back(&slot);
  }
  // If most have stopped, the fault is the file system's, and a spare would be no better.
  const auto answering = std::ranges::count(evidence.nodes, NodeHealth::kAnswering,
                                            [](const auto& node) { return node.second; });
  if (std::cmp_less(answering, mute.size())) return {};
  std::erase_if(
      mute, [&](const Slot* slot) { return ++rounds_[slot->node] * evidence.period < lost_after; });
  return mute;
}

void MuteNodes::review(const Noticeboard& board, const Orders& orders, const Roster& roster,
                       const core::Layout* layout, Evidence& evidence) {
  if (drain_ && drain_->exit_code()) {
    if (drain_->exit_code() != 0) {
      board.announce(fmt::format("cannot drain node {}: {}", draining_,
                                 std::string(absl::StripAsciiWhitespace(drain_->output()))));
      stuck_.insert(draining_);
    }
    drain_.reset();
  }
  for (const Slot* slot : count_round(roster, evidence, orders.lost_after)) {
    if (drain_ || stuck_.contains(slot->node) || layout == nullptr) continue;
    draining_ = slot->node;
    board.announce(fmt::format(
        "node {} has stopped reporting while its rank still serves, as when it loses the shared "
        "file system; draining it",
        draining_));
    drain_.emplace(Launch{{own_program(), "drain", "--dir", board.job_directory(), "--force", "--",
                           std::string(layout->name_of(layout->node_of({slot->resident()})))}});
  }
  evidence.stuck_nodes = stuck_;
}

}  // namespace holdfast::tools
