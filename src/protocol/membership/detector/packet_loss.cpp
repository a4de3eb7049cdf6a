#include "protocol/membership/detector/packet_loss.h"

#include "protocol/membership/detector/node_check.h"
#include "protocol/membership/detector/rate_trial.h"

namespace holdfast::core {
namespace {

constexpr Duration kLossPeriod = milliseconds(500);
// A burst that overflows a port is over by then, as all of its calls have ended.
constexpr size_t kLosingPeriods = kPromisedBound / kLossPeriod;
constexpr double kLossyShare = 0.1;
// TCP joins lost packets as it resends them, so a loss of 30% counts as about 24%.
constexpr double kHeavyShare = 0.16;
constexpr double kWidespreadShare = 0.003;
constexpr size_t kJudgesOnNode = 4;
constexpr double kLostByChance = 3;
constexpr double kTimesUsualLoss = 3;
constexpr uint32_t kPacketsOfControl = 10;
// A path that loses kLossyShare one way lets so many pass in 1 try of 30.
constexpr uint32_t kProbesToClear = 32;

double share_lost(SentPackets sent) {
  return static_cast<double>(sent.lost) / std::max(sent.all, kPacketsOfControl);
}

bool is_losing(SentPackets sent) { return sent.lost > 0 && sent.lost >= kLossyShare * sent.all; }

}  // namespace

void PacketLoss::Way::add(SentPackets fresh) {
  periods.front().all += fresh.all;
  periods.front().lost += fresh.lost;
}

SentPackets PacketLoss::Way::in_last(size_t count) const {
  SentPackets sum;
  for (const SentPackets each : std::span(periods).first(count)) {
    sum = {sum.all + each.all, sum.lost + each.lost};
  }
  return sum;
}

std::optional<SentPackets> PacketLoss::Way::at_its_worst() const {
  if (std::ranges::count_if(periods, is_losing) < 2) return std::nullopt;
  Way worst = *this;
  std::ranges::replace_if(worst.periods, std::not_fn(is_losing), SentPackets{});
  return worst.in_last(kPeriodsKept);
}

bool PacketLoss::Way::is_losing_now() const {
  return is_losing(in_last(1)) || is_losing(in_last(2));
}

size_t PacketLoss::Way::losing_for() const {
  if (!is_losing_now() || std::ranges::count_if(periods, is_losing) < 2) return 0;
  return periods.rend() - std::find_if(periods.rbegin(), periods.rend(), is_losing);
}

size_t PacketLoss::Path::losing_periods() const {
  return std::max(std::ranges::count_if(out.periods, is_losing),
                  std::ranges::count_if(in.periods, is_losing));
}

// A full port drops on the way in, and can then answer what is left. Only a queue that has got away
// from flow control overflows both ways.
bool PacketLoss::Path::is_overflowing() const {
  return 4 * probes.prompt < probes.all && (in.in_last(kLosingPeriods).lost < kLostByChance ||
                                            2 * probes.before_hold_up < probes.all);
}

SentPackets PacketLoss::sent_to(Member peer) const {
  const auto found = totals_.find(peer.rank);
  return found == totals_.end() ? SentPackets{} : found->second;
}

// What was lost while either end was out says nothing once it has returned.
PacketLoss::Path* PacketLoss::path_to(Member peer) {
  const View& view = *context_.view;
  const NodeId node = view.layout().node_of(peer.rank);
  if (!view.is_up(peer) || !view.is_up(context_.self) ||
      node == view.layout().node_of(context_.self.rank)) {
    return nullptr;
  }
  return &paths_.try_emplace(node, Path{peer}).first->second;
}

void PacketLoss::on_answer(Member peer, const SpeedProbe& answer) {
  Path* path = path_to(peer);
  if (path == nullptr) return;
  if (peer == path->contact && time_of(answer.stamp) == path->probes.asked)
    on_probe_answered(*path);
  const Activity& reading = *answer.activity;
  Told& told = told_.try_emplace(peer, Told{reading}).first->second;
  // An answer on one lane may overtake one on the other.
  if (reading.clock_us < told.reading.clock_us) return;
  path->in.add({reading.sent - told.reading.sent, reading.resent - told.reading.resent});
  if (told.was_losing) path->while_losing.add(told.reading, reading);
  told = {reading, context_.now, path->losing_periods() > 0};
}

void PacketLoss::probe(Path& path) const {
  ++path.probes.all;
  path.probes.asked = context_.now;
  context_.send(path.contact, SpeedProbe{stamp_of(context_.now)});
}

// Many ranks ask, and the port may be full. So probes follow each other only while they meet no
// queue. One that waited for TCP to resend says nothing of that.
void PacketLoss::on_probe_answered(Path& path) const {
  Probes& probes = path.probes;
  const Duration took = context_.now - std::exchange(probes.asked, kNever);
  if (took < kHoldUp) ++probes.before_hold_up;
  if (took > prompt_round_trip(context_)) {
    if (std::exchange(probes.prompt_in_a_row, 0) > 0 ||
        (took >= kTcpTimeout && (probes.prompt > 0 || probes.all == 1)))
      probe(path);
    return;
  }
  ++probes.prompt;
  if (++probes.prompt_in_a_row < kProbesToClear) {
    probe(path);
  } else {
    context_.count("loss_taken_for_overflow");
    probes.prompt_in_a_row = 0;
    path.cleared_until = context_.now + kPromisedBound;
  }
}

double PacketLoss::share(Member peer) const {
  const auto found = paths_.find(context_.layout().node_of(peer.rank));
  if (found == paths_.end()) return 0;
  const Path& path = found->second;
  return std::max(share_lost(path.out.in_last(kLosingPeriods)),
                  share_lost(path.in.in_last(kLosingPeriods)));
}

bool PacketLoss::is_widespread() const {
  return usual_share(nullptr, &Path::out, kPeriodsKept) >= kWidespreadShare ||
         usual_share(nullptr, &Path::in, kPeriodsKept) >= kWidespreadShare;
}

std::optional<Member> PacketLoss::cleanest() const {
  const auto merit = [&](const auto& each) {
    const SentPackets sent = each.second.out.in_last(kLosingPeriods);
    return std::tuple(sent.all >= kPacketsOfControl && !is_losing(sent),
                      context_.remoteness_of(each.second.contact.rank), -share(each.second.contact),
                      sent.all);
  };
  const auto best = std::ranges::max_element(paths_, {}, merit);
  return best == paths_.end() ? std::nullopt : std::optional(best->second.contact);
}

// The median. A path within this machine crosses no port, and so is no control.
std::optional<double> PacketLoss::usual_share(const Path* but, Way Path::*way,
                                              size_t periods) const {
  std::vector<double> shares;
  for (const auto& [node, path] : paths_) {
    // When a whole network recovers, the first paths to do so must not speak against the last.
    const SentPackets sent = (path.*way).at_its_worst().value_or((path.*way).in_last(periods));
    if (&path != but && (sent.lost > 0 || sent.all >= kPacketsOfControl / 2) &&
        context_.remoteness_of(path.contact.rank) != Remoteness::kSameMachine) {
      shares.push_back(share_lost(sent));
    }
  }
  if (shares.empty()) return std::nullopt;
  std::ranges::sort(shares);
  return shares[(shares.size() - 1) / 2];
}

std::optional<PacketLoss::Lossy> PacketLoss::judge(const Path& path) const {
  std::optional<Lossy> found;
  if (context_.now < path.cleared_until) return found;
  const Lossy lossy{.who = path.contact,
                    .effort = path.while_losing,
                    .has_lasted = path.losing_periods() >= kLosingPeriods,
                    .is_full = path.is_overflowing()};
  for (const auto way : {&Path::out, &Path::in}) {
    const size_t periods = (path.*way).losing_for();
    // A path that delivers nothing is for the path tests.
    if (periods == 0 || node_last_heard(context_, path.contact.rank) < context_.now - kLossPeriod)
      continue;
    const std::optional<double> usual = usual_share(&path, way, periods);
    const SentPackets sent = (path.*way).in_last(periods);
    const auto exceeds = [&](double share) {
      return usual && sent.lost >= kLostByChance + (share + kTimesUsualLoss * *usual) * sent.all;
    };
    if (!exceeds(kLossyShare)) continue;
    found = found.value_or(lossy);
    found->is_heavy = found->is_heavy || exceeds(kHeavyShare);
  }
  return found;
}

bool PacketLoss::is_judge() const {
  const Layout& layout = context_.layout();
  size_t before = 0;
  for (const Rank rank : layout.ranks_of(layout.node_of(context_.self.rank))) {
    if (rank == context_.self.rank) break;
    if (context_.view->is_up(rank)) ++before;
  }
  return before < kJudgesOnNode;
}

void PacketLoss::begin_period() {
  period_ends_ = context_.now + kLossPeriod;
  std::erase_if(told_,
                [&](const auto& each) { return context_.now >= each.second.at + kPromisedBound; });
  for (auto& [node, path] : paths_) {
    for (Way* way : {&path.out, &path.in}) {
      std::shift_right(way->periods.begin(), way->periods.end(), 1);
      way->periods.front() = {};
    }
    if (path.losing_periods() > 0) continue;
    path.while_losing = {};
    path.probes = {};
  }
}

std::vector<PacketLoss::Lossy> PacketLoss::tick() {
  if (context_.now < period_ends_) return {};
  std::erase_if(paths_, [&](const auto& each) {
    const Path& path = each.second;
    return !context_.view->is_up(path.contact) || !context_.view->is_up(context_.self) ||
           path.out.in_last(kPeriodsKept).all + path.in.in_last(kPeriodsKept).all == 0;
  });
  for (const auto& [peer, fresh] : context_.host.take_sent_packets()) {
    totals_[peer.rank].all += fresh.all;
    totals_[peer.rank].lost += fresh.lost;
    if (Path* path = path_to(peer)) path->out.add(fresh);
  }
  std::vector<Lossy> found;
  for (auto& [node, path] : paths_) {
    const auto stands_out = [&, &each = path](Way Path::*way) {
      if (!(each.*way).is_losing_now()) return false;
      const std::optional<double> usual = usual_share(&each, way, 2);
      return usual && share_lost((each.*way).in_last(2)) > kTimesUsualLoss * *usual;
    };
    if (!stands_out(&Path::out) && !stands_out(&Path::in)) continue;
    if (!is_judge()) break;
    // The answers show its effort.
    const uint32_t lost = path.out.in_last(kPeriodsKept).lost + path.in.in_last(kPeriodsKept).lost;
    // But a rank that waits for a core sends little else that could be counted.
    const bool is_crowded = context_.lateness.at(context_.now) > 4 * kLeastQueueDelay;
    if (lost >= kLostByChance || is_crowded) probe(path);
    if (Duration(path.while_losing.time_us()) < kLossPeriod / 2) continue;
    if (const std::optional<Lossy> lossy = judge(path)) found.push_back(*lossy);
  }
  begin_period();
  return found;
}

}  // namespace holdfast::core
