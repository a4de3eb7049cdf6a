#include "protocol/coding/coding.h"

namespace holdfast::core {

// In a small job a caller can keep a link to every rank. In a large one each fragment may cost it a
// dial, which takes processor time but few bytes. So it dials more readily while links are full.
// Busy processors delay pieces as a full link does, but there the dials are the greater cost.
// Writers would collect at a primary that its host starves, so that one leaves all to its callers.
bool Coding::suits(Member caller, size_t fragment_bytes) const {
  constexpr size_t kBytesWorthADial = size_t{256} << 10;
  constexpr double kMostStolenShare = 0.25;  // See journal/stolen-time.md.
  const Context& context = parts_.context;
  const bool are_links_full = !context.lateness.is_short_of_processors(context.now) &&
                              parts_.receiver.usual_wait(caller) >
                                  kLeastQueueDelay + 2 * context.lateness.when_busy(context.now);
  return context.can_link_all_ranks() ||
         fragment_bytes >= (are_links_full ? kLargeValueBytes : kBytesWorthADial) ||
         context.host.stolen_share() > kMostStolenShare;
}

bool Coding::take(Member from, const TransferMessage& message) {
  if (const auto* ready = std::get_if<Ready>(&message);
      ready != nullptr && is_fragment(ready->block) && ready->supply == Supply::kGone) {
    gathers.on_denied(from, fragment_of(ready->block));
  }
  // A coder's window needs an answer to each of its pieces.
  if (const auto* piece = std::get_if<Piece>(&message);
      piece != nullptr && is_fragment(piece->block) &&
      !gathers.has(fragment_of(piece->block).stripe)) {
    parts_.send(from, Kept{fragment_of(piece->block), KeepResult::kWaiting});
  }
  const auto* pull = std::get_if<Pull>(&message);
  if (pull == nullptr || !is_fragment(pull->block)) return false;
  answer(from, *pull);
  return true;
}

// Fragments never change and are named in full by each pull, so nothing is kept about who pulls.
void Coding::answer(Member from, const Pull& pull) {
  const Value* kept = keeper.find(fragment_of(pull.block));
  const Value* fragment = kept != nullptr ? kept : scatters.on(from, pull);
  const Context& context = parts_.context;
  if (fragment == nullptr || uint64_t{pull.offset} + pull.bytes > fragment->size()) {
    context.send(from, Ready{pull.block, 0, Supply::kGone});
  } else if (pull.bytes == 0) {
    const auto size = static_cast<uint32_t>(fragment->size());
    context.send(from, Ready{pull.block, size, Supply::kInterrupted});
  } else if (pull.may_be_declined &&
             shedder_.declines(from, pull.block, fragment->size(), context.now)) {
    context.count("read_declined");
    context.send(from, Ready{pull.block, 0, Supply::kDeclined});
  } else {
    if (kept != nullptr && pull.offset == 0) shedder_.on_served(kept->size(), context.now);
    Piece piece{pull.block, pull.offset, fragment->slice(pull.offset, pull.bytes)};
    kept != nullptr ? context.send(from, std::move(piece)) : scatters.send(from, std::move(piece));
  }
}

void Coding::on(Member /*from*/, const PassedOver& passed) {
  if (const Value* kept = keeper.find(passed.name)) {
    shedder_.on_passed_over(kept->size(), parts_.context.now);
  }
}

void Coding::on_view() {
  keeper.on_view();
  scatters.on_view();
  whole_blocks.on_view();
}

void Coding::on_link_lost(Member peer) {
  keeper.on_link_lost(peer);
  scatters.on_link_lost(peer);
  excerpts.on_link_lost(peer);
}

Time Coding::tick() {
  parts_.has_news = false;
  return std::min({scatters.tick(), gathers.tick(), excerpts.tick(), parts_.receiver.tick(),
                   keeper.tick(), polls.tick(), whole_blocks.tick()});
}

}  // namespace holdfast::core
