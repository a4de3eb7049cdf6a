#include "net/launch_tree.h"

#include <fmt/format.h>

#include <algorithm>

#include "net/address.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kFanOut = 16;
constexpr Duration kRedialInterval = 100ms;
// A rank that has registered and then cannot be dialed for this long has a wrong address.
constexpr Duration kReachTimeout = 10s;

}  // namespace

std::string LaunchTree::build_view(const EncodedRoster& encoded) {
  const RankConfig& config = opening_.config;
  auto roster = decode_value<Roster>(encoded.bytes);
  if (!roster || roster->sites.size() != config.size || roster->addresses.size() != config.size) {
    return "the ranks run different versions of Holdfast; use the same one on every node";
  }
  try {
    view_ = View::launch(std::make_shared<const Layout>(std::move(roster->sites), config.copies),
                         roster->addresses, config.first_generation,
                         /*restoring=*/config.first_generation > Generation{1});
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
  return {};
}

Progress LaunchTree::prepare(const EncodedRoster& encoded) {
  std::string failure = build_view(encoded);
  const uint64_t first = opening_.config.rank * kFanOut + 1;
  for (uint64_t rank = first; rank < first + kFanOut && rank < opening_.config.size; ++rank) {
    children_.push_back({.member = {{static_cast<uint32_t>(rank)}, {}}});
  }
  const Time overdue = opening_.station.reactor.tick() + kReachTimeout;
  const auto has_news = [](const Child& child) {
    return !child.ready && child.channel && child.channel->has_news();
  };
  while (failure.empty()) {
    for (Child& child : children_) {
      if (child.ready || !failure.empty()) continue;
      failure = attend(child, encoded, opening_.station.reactor.now() >= overdue);
    }
    if (std::ranges::all_of(children_, &Child::ready)) break;
    opening_.wait([&] { return std::ranges::any_of(children_, has_news); }, kRedialInterval);
  }
  return {failure.empty() ? Progress::Stage::kReady : Progress::Stage::kFailed, failure};
}

// Returns why the child will never be ready, or nothing.
std::string LaunchTree::attend(Child& child, const EncodedRoster& encoded, bool overdue) {
  const Rank rank = child.member.rank;
  const Address& address = view_->state(rank).address;
  if (!child.channel) {
    child.channel =
        opening_.dial(opening_.station.identity.secret, Purpose::kStart, child.member, address);
    child.channel->send(encoded);
  } else if (auto progress = child.channel->take<Progress>()) {
    child.ready = progress->stage == Progress::Stage::kReady;
    return std::move(progress->reason);
  }
  const bool unreachable = child.channel->refused() || (overdue && !child.channel->is_open());
  if (unreachable || opening_.expired()) {
    return fmt::format(
        "rank {} arrived, but {} at {} when rank {} called; if it still runs, set HOLDFAST_ADDRESS "
        "to an interface that all nodes share, and HOLDFAST_PORTS to ports that no firewall blocks",
        rank.value, child.channel->refused() ? "no longer listened" : "did not answer",
        address_text(address), opening_.config.rank);
  }
  if (child.channel->ended()) child.channel.reset();
  return {};
}

void LaunchTree::conclude(const Progress& progress) {
  for (Child& child : children_) {
    if (child.channel) child.channel->send(progress);
  }
  opening_.station.reactor.send_all();
}

}  // namespace holdfast::core
