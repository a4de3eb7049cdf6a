#include "node/bootstrap/launch_tree.h"

#include <fmt/format.h>

#include <algorithm>

#include "node/bootstrap/reach_check.h"
#include "node/runtime/address.h"
#include "node/runtime/socket.h"
#include "protocol/kademlia/codes.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kFanOut = 16;
constexpr Duration kRedialInterval = 100ms;
// A rank that has registered and then cannot be dialed for this long has a wrong address.
constexpr Duration kReachTimeout = 10s;
// The shorter timeout while another network is left to try. It is long enough that a brief outage
// does not move the job to a worse network.
constexpr Duration kFallbackTimeout = 5s;

}  // namespace

LaunchTree::LaunchTree(StartContext& start, const Secret& meeting, EncodedRoster roster)
    : start_(start), meeting_(meeting), roster_(std::move(roster)) {
  start_.net.identity.secret = secret();
}

std::string LaunchTree::build_view() {
  const RankConfig& config = start_.config;
  auto roster = decode_value<Roster>(roster_.bytes);
  if (!roster || roster->sites.size() != config.size || roster->addresses.size() != config.size) {
    return "the ranks run different versions of Holdfast; use the same one on every node";
  }
  absent_ = std::move(roster->absent);
  root_ = roster->root;
  Outset& outset = roster->outset;
  outset.plan.lineage.launch = launch_of(secret()).value;
  outset.plan.limits = config.hash_of_limits();
  try {
    const auto layout = std::make_shared<const Layout>(std::move(roster->sites), config.copies);
    view_ = View::launch(layout, roster->addresses, outset.first_generation,
                         /*restoring=*/outset.first_generation > Generation{1}, roster->budgets,
                         roster->kernels, outset.plan, codes_blocks(*layout, config.copies),
                         roster->listeners, /*lacks_ranks=*/!absent_.empty());
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
  return {};
}

void LaunchTree::adopt_children_of(Rank parent) {
  const uint64_t first = parent.value * kFanOut + 1;
  for (uint64_t next = first; next < first + kFanOut && next < start_.config.size; ++next) {
    const Rank rank{static_cast<uint32_t>(next)};
    is_absent(rank) || rank == root_ ? adopt_children_of(rank)
                                     : children_.push_back({.member = {rank, {}}});
  }
}

Progress LaunchTree::prepare() {
  if (std::string failure = build_view(); !failure.empty()) {
    return {Progress::Stage::kFailed, std::move(failure)};
  }
  const Rank self{start_.config.rank};
  adopt_children_of(self == root_ ? Rank{0} : self);
  // Each host also dials other hosts, as in a small job all of the tree's parents are on one host.
  std::optional<ReachCheck> check;
  if (is_first_on_host()) {
    check.emplace(start_, meeting_, *view_, view_->state(self).address, absent_);
  }
  const auto has_news = [](const Child& child) {
    return !child.outcome && child.channel && child.channel->has_news();
  };
  began_ = start_.net.reactor.tick();
  while (true) {
    const std::optional<Progress> below = poll_children();
    if (check && check->passed()) check.reset();
    if (below && (below->stage != Progress::Stage::kReady || !check)) return *below;
    if (below && has_waited(patience())) return unconnected(check->missing(), /*refused=*/false);
    if (check) check->dial();
    start_.wait(
        [&] { return (check && check->passed()) || std::ranges::any_of(children_, has_news); },
        kRedialInterval);
  }
}

bool LaunchTree::is_first_on_host() const {
  const Rank self{start_.config.rank};
  for (Rank rank; rank < self; rank = rank.next()) {
    if (is_absent(rank)) continue;
    if (view_->state(rank).address.ip == view_->state(self).address.ip) return false;
  }
  return true;
}

// Gives the fault of the first child that has one, not the earliest, so that a broken network gives
// the same in each try. That is how rank 0 tells it from a series of outages.
std::optional<Progress> LaunchTree::poll_children() {
  for (Child& child : children_) {
    if (!child.outcome) child.outcome = poll_child(child);
    if (child.is(Progress::Stage::kFailed)) return child.outcome;
  }
  for (const Child& child : children_) {
    if (!child.is(Progress::Stage::kReady)) return child.outcome;
  }
  return Progress{Progress::Stage::kReady};
}

// Returns that the child is ready, or why it never will be, or nothing yet.
std::optional<Progress> LaunchTree::poll_child(Child& child) {
  if (!child.channel) {
    child.channel = start_.dial(meeting_, Purpose::kStart, child.member,
                                view_->state(child.member.rank).address);
    child.channel->send(roster_);
    // Nothing more is sent while the child prepares, so its host could die unnoticed.
    watch_idle_peer(child.channel->socket(), true);
  } else if (auto progress = child.channel->take<Progress>()) {
    watch_idle_peer(child.channel->socket(), false);
    return progress;
  }
  // A rank whose kernel has answered is only slow, and would be so on any network.
  const Channel& channel = *child.channel;
  const Duration longest = has_ip(remote_address(channel.socket())) ? kReachTimeout : patience();
  if (channel.refused() || start_.expired() || (!channel.is_open() && has_waited(longest))) {
    return unconnected(child.member.rank, channel.refused());
  }
  if (channel.ended()) child.channel.reset();
  return std::nullopt;
}

bool LaunchTree::has_waited(Duration length) const {
  return start_.net.reactor.now() >= began_ + length || start_.expired();
}

Duration LaunchTree::patience() const { return trial().last ? kReachTimeout : kFallbackTimeout; }

Progress LaunchTree::unconnected(Rank rank, bool refused) const {
  return {Progress::Stage::kUnconnected,
          fmt::format("rank {} arrived, but {} at {} when rank {} called", rank.value,
                      refused ? "no longer listened" : "did not answer",
                      address_text(view_->state(rank).address), start_.config.rank)};
}

void LaunchTree::conclude(const Progress& progress) {
  for (Child& child : children_) {
    if (child.channel) child.channel->send(progress);
  }
  start_.net.reactor.send_all();
}

}  // namespace holdfast::core
