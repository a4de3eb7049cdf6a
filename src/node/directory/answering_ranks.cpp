#include "node/directory/answering_ranks.h"

#include <algorithm>

#include "node/runtime/channel.h"

namespace holdfast::core {
namespace {

// Three dials, so that a lost packet is not taken for silence.
constexpr Duration kTimeToAnswerDials = 3 * kConnectTimeout;
constexpr Duration kRedialPause = std::chrono::milliseconds(20);
// Half of the kernel's usual table of neighbours, in which each silent host takes a place.
constexpr size_t kMostDialsAtOnce = 512;

std::vector<Rank> ranks_open_for(Purpose purpose, const Secret& secret, const View& view,
                                 std::span<const Rank> ranks) {
  Reactor reactor;
  const Identity identity{.secret = secret};
  const size_t at_once = std::clamp<size_t>(descriptor_limit() / 2, 1, kMostDialsAtOnce);
  std::vector<Rank> answering;
  for (size_t first = 0; first < ranks.size(); first += at_once) {
    std::vector<std::pair<Rank, ChannelPtr>> open;
    for (const Rank rank : ranks.subspan(first, std::min(at_once, ranks.size() - first))) {
      open.emplace_back(rank, nullptr);
    }
    for (const Time end = reactor.tick() + kTimeToAnswerDials;
         !open.empty() && reactor.now() < end;) {
      for (auto& [rank, channel] : open) {
        if (channel && !channel->ended()) continue;
        channel = std::make_unique<Channel>(Connection::dial(
            reactor, identity, purpose, view.member(rank), view.state(rank).address));
      }
      const auto sort_out = [&] {
        std::erase_if(open, [&](const auto& each) {
          if (each.second->is_open()) answering.push_back(each.first);
          return each.second->is_open() || each.second->refused() ||
                 (purpose == Purpose::kGuest && each.second->ended());
        });
        return open.empty();
      };
      reactor.run_until(sort_out, reactor.now() + kRedialPause);
    }
  }
  std::ranges::sort(answering);
  return answering;
}

}  // namespace

std::vector<Rank> answering_ranks(const Secret& secret, const View& view,
                                  std::span<const Rank> ranks) {
  return ranks_open_for(Purpose::kProbe, secret, view, ranks);
}

std::vector<Rank> serving_ranks(const Secret& secret, const View& view,
                                std::span<const Rank> ranks) {
  return ranks_open_for(Purpose::kGuest, secret, view, ranks);
}

}  // namespace holdfast::core
