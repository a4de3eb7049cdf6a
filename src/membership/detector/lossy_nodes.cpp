#include "membership/detector/lossy_nodes.h"

#include "membership/council/council_client.h"

namespace holdfast::core {
namespace {

constexpr Duration kPeriod = milliseconds(500);
constexpr double kKeptEachPeriod = 0.9;
// A burst that overflows a port is over by then, as all of its calls have ended.
constexpr uint32_t kBadPeriods = kPromisedBound / kPeriod;
constexpr double kLossyShare = 0.25;
constexpr double kCleanShare = 0.03;
constexpr double kLeastPackets = 20;

}  // namespace

bool LossyNodes::Tally::is_lossy() const { return lost >= kLossyShare * all; }
bool LossyNodes::Tally::is_clean() const {
  return all >= kLeastPackets && lost < kCleanShare * all;
}

void LossyNodes::count_period() {
  const Layout& layout = context_.layout();
  for (auto& [node, tally] : tallies_) {
    tally.all *= kKeptEachPeriod;
    tally.lost *= kKeptEachPeriod;
    tally.is_losing = false;
  }
  for (const auto& [peer, sent] : context_.host.take_sent_packets()) {
    if (!context_.view->is_up(peer)) continue;
    const NodeId node = layout.node_of(peer.rank);
    if (node == layout.node_of(context_.self.rank)) continue;
    Tally& tally = tallies_[node];
    tally.all += sent.all;
    tally.lost += sent.lost;
    // A link that delivers nothing is for the path tests.
    if (sent.lost == 0 || context_.host.last_heard(peer) < context_.now - kPeriod) continue;
    tally.is_losing = true;
    tally.last_losing = peer;
  }
}

void LossyNodes::tick() {
  if (context_.now < period_ends_) return;
  period_ends_ = context_.now + kPeriod;
  count_period();
  int64_t clean_beyond_lossy = 0;
  for (auto& [node, tally] : tallies_) {
    tally.bad_periods = tally.is_lossy() ? tally.bad_periods + (tally.is_losing ? 1 : 0) : 0;
    if (tally.is_clean()) ++clean_beyond_lossy;
    if (tally.bad_periods > 0) --clean_beyond_lossy;
  }
  for (auto entry = tallies_.begin(); entry != tallies_.end();) {
    Tally& tally = entry->second;
    const bool complains =
        clean_beyond_lossy >= 0 && tally.bad_periods >= kBadPeriods && tally.all >= kLeastPackets;
    // What was lost while either end was out says nothing once it has returned.
    const bool is_over = tally.all < 1 || !context_.view->is_up(context_.self) ||
                         (tally.bad_periods > 0 && !context_.view->is_up(tally.last_losing));
    if (tally.reported && (is_over || !complains)) {
      council_client_.withdraw(*std::exchange(tally.reported, std::nullopt), PathFault::kLoss);
    } else if (complains && !is_over && !tally.reported) {
      context_.count("loss_reported");
      tally.reported = tally.last_losing;
      council_client_.complain(tally.last_losing, PathFault::kLoss);
    }
    entry = is_over ? tallies_.erase(entry) : std::next(entry);
  }
}

}  // namespace holdfast::core
