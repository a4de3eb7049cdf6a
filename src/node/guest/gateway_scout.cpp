#include "node/guest/gateway_scout.h"

#include "protocol/flow/deadlines.h"

namespace holdfast::core {

GatewayScout::GatewayScout(Reactor& reactor, JobRecord job) : end_(reactor, [this] { drop(); }) {
  search_.emplace(reactor, std::move(job), Address{},
                  [this](ConnectionPtr rank) { ask(std::move(rank)); });
  end_.set_after(kCallDeadline);
}

void GatewayScout::ask(ConnectionPtr rank) {
  search_.reset();
  rank_ = std::move(rank);
  rank_->on.ended = [this](Ending) { drop(); };
  rank_->on.packet = [this](Packet&& packet) {
    const auto* echo = std::get_if<Echo>(&packet);
    is_sound_ = echo != nullptr && !echo->is_cut_off && !echo->is_in_doubt;
    if (!is_sound_) drop();
  };
  rank_->send(Echo{});
}

void GatewayScout::drop() {
  search_.reset();
  rank_.reset();
}

ConnectionPtr GatewayScout::take() { return is_sound_ ? std::move(rank_) : nullptr; }

}  // namespace holdfast::core
