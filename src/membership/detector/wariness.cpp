#include "membership/detector/wariness.h"

#include <set>

#include "flow/timing.h"

namespace holdfast::core {
namespace {

// The views that one lost domain takes.
constexpr Duration kIncidentLength = milliseconds(500);
constexpr Duration kIncidentMemory = seconds(30);
constexpr Duration kPerIncident = milliseconds(400);
constexpr size_t kMostIncidents = 6;
constexpr Duration kSoonBack = seconds(15);
constexpr Duration kSlowNodeMemory = seconds(120);
constexpr Duration kForSlowNode = milliseconds(1500);
// A suspension makes work in proportion to the job, and only a large one has been seen to collapse.
// So up to about 2,000 ranks, a real failure is always found within a call's deadline.
constexpr Duration kMostInSmallJob = milliseconds(450);
constexpr Duration kMostPerRank = std::chrono::microseconds(250);

}  // namespace

Rank Wariness::key_of(Rank rank) const {
  return context_.layout().ranks_of(context_.layout().node_of(rank)).front();
}

void Wariness::on_view(const ViewNews& news) {
  if (news.down.empty() && news.up.empty()) return;
  const View& view = *context_.view;
  const Time now = context_.now;
  std::erase_if(nodes_, [&](const auto& node) {
    return now > std::max(node.second.suspended_at + kSoonBack, node.second.slow_until);
  });
  for (const Rank rank : news.up) {
    const auto node = nodes_.find(key_of(rank));
    if (node == nodes_.end()) continue;
    if (std::ranges::binary_search(news.down, rank)) {
      nodes_.erase(node);  // A restart: it had really failed.
    } else if (now <= node->second.suspended_at + kSoonBack) {
      node->second.slow_until = now + kSlowNodeMemory;
    }
  }

  std::set<Rank> killed;
  for (const Rank rank : news.down) {
    if (view.state(rank).standing == Standing::kDead) killed.insert(key_of(rank));
  }
  bool any_silent = false;
  for (const Rank rank : news.down) {
    if (view.state(rank).standing != Standing::kSilent || killed.contains(key_of(rank))) continue;
    nodes_[key_of(rank)].suspended_at = now;
    any_silent = true;
  }
  if (!any_silent || (!incidents_.empty() && now < incidents_.back() + kIncidentLength)) return;
  incidents_.push_back(now);
  if (incidents_.size() > kMostIncidents) incidents_.pop_front();
}

Duration Wariness::about(Rank suspect) const {
  const Time now = context_.now;
  if (incidents_.empty()) return {};
  const int64_t recent = std::ranges::count_if(incidents_, [&](Time began) {
    return now >= began + kIncidentLength && now < began + kIncidentMemory;
  });
  const auto node = nodes_.find(key_of(suspect));
  const bool is_slow = node != nodes_.end() && now < node->second.slow_until;
  return std::min(std::max(kPerIncident * (recent - 1), is_slow ? kForSlowNode : Duration::zero()),
                  std::max(kMostInSmallJob, kMostPerRank * context_.layout().size()));
}

}  // namespace holdfast::core
