#include "membership/detector/lossy_nodes.h"

#include <ranges>

#include "membership/council/council_client.h"

namespace holdfast::core {
namespace {

constexpr Duration kPeriod = milliseconds(500);
constexpr double kKeptEachPeriod = 0.9;
// A burst that overflows a port is over by then, as all of its calls have ended.
constexpr uint32_t kBadPeriods = kPromisedBound / kPeriod;
constexpr double kLossyShare = 0.25;
// Of all that a rank sends. TCP joins lost packets as it resends them, so 30% counts as about 24%.
constexpr double kOwnLossyShare = 0.2;
constexpr double kCleanShare = 0.03;
constexpr double kLeastPackets = 20;
// A lossy node's reports come over its lossy links, and so with gaps.
constexpr Duration kLossyReportHolds = 2 * kPromisedBound;
constexpr Duration kCleanReportHolds = 2 * kPeriod;

}  // namespace

bool LossyNodes::Tally::is_lossy() const { return lost >= kLossyShare * all; }
bool LossyNodes::Tally::is_clean() const {
  return all >= kLeastPackets && lost < kCleanShare * all;
}

LossyNodes::Tally* LossyNodes::find(Member peer) {
  const auto found = tallies_.find(context_.layout().node_of(peer.rank));
  return found != tallies_.end() && context_.view->is_up(peer) ? &found->second : nullptr;
}

void LossyNodes::on_ask(Member from) {
  const Tally* tally = find(from);
  if (tally != nullptr && tally->is_clean()) context_.send(from, LossReport{false});
}

void LossyNodes::on_report(Member from, const LossReport& report) {
  Tally* tally = find(from);
  if (tally == nullptr) return;
  const Time now = context_.now;
  if (!report.is_lossy) {
    tally->clean_inwards_until = now + kCleanReportHolds;
    return;
  }
  tally->last_losing = from;
  tally->lossy_inwards_until = now + kLossyReportHolds;
  // Judged only now: when a whole network recovers, clean reports follow the lossy ones.
  const auto still_holding = [&](Time Tally::*until) {
    return std::ranges::count_if(tallies_,
                                 [&](const auto& each) { return now < each.second.*until; });
  };
  tally->is_at_fault =
      still_holding(&Tally::clean_inwards_until) >= still_holding(&Tally::lossy_inwards_until);
}

// All links are judged together, as each carries few packets once they wait for TCP's timer.
void LossyNodes::report_own_loss() {
  Tally sum;
  for (const auto& [node, tally] : tallies_) {
    sum.all += tally.all;
    sum.lost += tally.lost;
  }
  const bool is_bad = sum.all >= kLeastPackets && sum.lost >= kOwnLossyShare * sum.all &&
                      std::ranges::none_of(std::views::values(tallies_), &Tally::is_clean);
  own_bad_periods_ = is_bad ? own_bad_periods_ + 1 : 0;
  if (own_bad_periods_ < kBadPeriods) return;
  for (const auto& [node, tally] : tallies_) {
    if (tally.is_losing && tally.lost >= kOwnLossyShare / 2 * tally.all) {
      context_.send(tally.last_losing, LossReport{true});
    }
  }
}

void LossyNodes::ask_for_controls() {
  const auto has_told = [&](const Tally& each) { return context_.now < each.lossy_inwards_until; };
  if (std::ranges::none_of(std::views::values(tallies_), has_told)) return;
  for (const auto& [node, tally] : tallies_) {
    if (!tally.is_lossy() && !has_told(tally)) context_.send(tally.last_used, AskLoss{});
  }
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
    tally.last_used = peer;
    tally.all += sent.all;
    tally.lost += sent.lost;
    // A link that delivers nothing is for the path tests.
    if (sent.lost == 0 || context_.host.last_heard(peer) < context_.now - kPeriod) continue;
    tally.is_losing = true;
    tally.last_losing = peer;
  }
  for (auto& [node, tally] : tallies_) {
    tally.bad_periods = tally.is_lossy() ? tally.bad_periods + (tally.is_losing ? 1 : 0) : 0;
  }
}

void LossyNodes::tick() {
  if (context_.now < period_ends_) return;
  period_ends_ = context_.now + kPeriod;
  count_period();
  int64_t clean_beyond_lossy = 0;
  for (const auto& [node, tally] : tallies_) {
    if (tally.is_clean()) ++clean_beyond_lossy;
    if (tally.bad_periods > 0) --clean_beyond_lossy;
  }
  for (auto entry = tallies_.begin(); entry != tallies_.end();) {
    Tally& tally = entry->second;
    const bool has_told = context_.now < tally.lossy_inwards_until;
    const bool complains = (clean_beyond_lossy >= 0 && tally.bad_periods >= kBadPeriods &&
                            tally.all >= kLeastPackets) ||
                           (has_told && tally.is_at_fault);
    // What was lost while either end was out says nothing once it has returned.
    const bool is_over =
        tally.all < 1 || !context_.view->is_up(context_.self) ||
        ((tally.bad_periods > 0 || has_told) && !context_.view->is_up(tally.last_losing));
    if (tally.reported && (is_over || !complains)) {
      council_client_.withdraw(*std::exchange(tally.reported, std::nullopt), PathFault::kLoss);
    } else if (complains && !is_over && !tally.reported && (tally.is_losing || has_told)) {
      context_.count("loss_reported");
      tally.reported = tally.last_losing;
      council_client_.complain(tally.last_losing, PathFault::kLoss);
    }
    entry = is_over ? tallies_.erase(entry) : std::next(entry);
  }
  report_own_loss();
  ask_for_controls();
}

}  // namespace holdfast::core
