#include "coding/coding.h"

namespace holdfast::core {

bool Coding::take(Member from, const TransferMessage& message) {
  if (const auto* ready = std::get_if<Ready>(&message);
      ready != nullptr && is_fragment(ready->block) && ready->supply == Supply::kGone) {
    gathers.on_denied(from, fragment_of(ready->block));
  }
  const auto* pull = std::get_if<Pull>(&message);
  if (pull == nullptr || !is_fragment(pull->block)) return false;
  answer(from, *pull);
  return true;
}

// Fragments never change and are named in full by each pull, so nothing is kept about who pulls.
void Coding::answer(Member from, const Pull& pull) {
  const Value* fragment = keeper.find(fragment_of(pull.block));
  if (fragment == nullptr) fragment = scatters.on(from, pull);
  const Context& context = parts_.context;
  if (fragment == nullptr || uint64_t{pull.offset} + pull.bytes > fragment->size()) {
    context.send(from, Ready{pull.block, 0, Supply::kGone});
  } else if (pull.bytes == 0) {
    const auto size = static_cast<uint32_t>(fragment->size());
    context.send(from, Ready{pull.block, size, Supply::kInterrupted});
  } else {
    context.send(from, Piece{pull.block, pull.offset, fragment->slice(pull.offset, pull.bytes)});
  }
}

void Coding::on_view() {
  keeper.on_view();
  scatters.on_view();
}

void Coding::on_link_lost(Member peer) {
  keeper.on_link_lost(peer);
  scatters.on_link_lost(peer);
  excerpts.on_link_lost(peer);
}

Time Coding::tick() {
  parts_.has_news = false;
  return std::min({scatters.tick(), gathers.tick(), excerpts.tick(), parts_.receiver.tick(),
                   keeper.tick(), polls.tick()});
}

}  // namespace holdfast::core
