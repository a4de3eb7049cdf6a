#include "node/guest/mate_scout.h"

#include "node/guest/home_rank.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr Duration kAskMateInterval = 20ms;

}  // namespace

MateScout::MateScout(Reactor& reactor, JobRecord mates, Rank gateway)
    : reactor_(reactor), gateway_(gateway), again_(reactor, [this] { ask(); }) {
  search_.emplace(
      reactor, std::move(mates), Address{}, [this](ConnectionPtr mate) { use(std::move(mate)); },
      JobSearch::Pace::kGentle);
}

void MateScout::use(ConnectionPtr mate) {
  search_.reset();
  mate_ = std::move(mate);
  mate_->on.ended = [this](Ending) { mate_.reset(); };
  mate_->on.packet = [this](Packet&& packet) {
    const auto* answer = std::get_if<GuestOutcome>(&packet);
    if (answer == nullptr) return;
    const auto home = decode_value<std::optional<Contact>>(answer->outcome.value);
    is_suspended_ = home && !*home;
    if (!is_suspended_) again_.set_after(std::max(kAskMateInterval, (reactor_.now() - began_) / 8));
  };
  ask();
}

void MateScout::ask() {
  if (!mate_) return;
  const Value question = encode_value(GuestPlace{.gateway = gateway_});
  mate_->send(GuestCall{random_number(), {.op = Op::kHome, .value = question}});
}

}  // namespace holdfast::core
