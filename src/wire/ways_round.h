#pragma once

#include <concepts>

#include "wire/message.h"

// What becomes of each type of message while the link that it would take is bad, and both ends run.
// A type that is not listed here does not compile.
namespace holdfast::core {

enum class WayRound : uint8_t {
  kDetour,     // A hop forwards it, for as long as the link is bad.
  kComplaint,  // The primary that it holds up has one end suspended, or replaces the follower.
               // If the job can do without neither end, it takes the detour.
  kOtherRank,  // Its sender turns to another rank, which does as well.
  kNone,       // It tests that very link, is on a detour already, or stays within a node.
};

template <class T, class... Types>
concept OneOf = (std::same_as<T, Types> || ...);

template <class T>
constexpr WayRound way_round(const T& /*message*/) {
  if constexpr (OneOf<T, Request, Reply, Offer, Ready, Pull, Piece, Release> ||
                OneOf<T, Keep, Kept, ScatterOrder, Scattered, Inventory, Drop, NeedQuery,
                      NeedAnswer, CutFragment, FragmentExcerpt, PassedOver, HasBlocks, AskBlock,
                      OfferBlock> ||
                OneOf<T, Prepare, Promise, Accept, Accepted, Outbid, Canvass, Tally> ||
                OneOf<T, AskVote, Vote, LineupNote, Noted, Doubting, SignOfLife, Summons> ||
                OneOf<T, Decided, Nudge, FetchView, FetchPage, ViewUpdate, Roll>) {
    return WayRound::kDetour;
  } else if constexpr (OneOf<T, Append, Appended, Stage, Staged, CopyStart, CopyStop, CopyAsk,
                             CopyPage>) {
    return WayRound::kComplaint;
  } else if constexpr (OneOf<T, Walk, FindNode, FoundNodes, Petition, Referral, Receipt,
                             Farewell> ||
                       OneOf<T, AskWitness, Testimony, AskCoWatcher, NodeHeard, Stalled,
                             AskPathTest, PathReport, HoldUps, AskSpeedTest, SpeedReport>) {
    return WayRound::kOtherRank;
  } else {
    static_assert(OneOf<T, Heartbeat, Probe, ProbeAnswer, FullProbe, SpeedProbe, Congested,
                        LinkProbe, Forwarded, TurnHasCome>,
                  "say how this message gets round a bad link");
    return WayRound::kNone;
  }
}

template <class... Types>
WayRound way_round(const std::variant<Types...>& message) {
  return std::visit([](const auto& held) { return way_round(held); }, message);
}

// The same message in the other variant, if that has its type.
template <class To, class From>
std::optional<To> repacked(From message) {
  const auto repack = []<class T>(T& held) -> std::optional<To> {
    if constexpr (std::is_constructible_v<To, std::in_place_type_t<T>, T>) {
      return To(std::in_place_type<T>, std::move(held));
    } else {
      return std::nullopt;
    }
  };
  return std::visit(repack, message);
}

}  // namespace holdfast::core
