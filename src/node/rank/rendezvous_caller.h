#pragma once

#include "node/runtime/channel.h"
#include "node/runtime/networking.h"
#include "protocol/membership/view/view.h"

namespace holdfast::core {

// While rank 0 is down, its host's record of the job goes out of date, and its restart has nobody
// to ask. So the first rank that is up keeps calling the rendezvous, to say where the job is.
class RendezvousCaller {
 public:
  explicit RendezvousCaller(Networking& net) : net_(net) {}

  // Call about once a second.
  void call(const View& view, absl::FunctionRef<Progress()> describe_launch) {
    if (!net_.rendezvous || !net_.identity.meeting || !stands_in_for_rank_zero(view)) {
      return channel_.reset();
    }
    const Identity identity{*net_.identity.meeting, net_.identity.self, net_.identity.source};
    channel_ = std::make_unique<Channel>(
        Connection::dial(net_.reactor, identity, Purpose::kStart, kAnyone, *net_.rendezvous));
    channel_->send(describe_launch());
  }

 private:
  [[nodiscard]] bool stands_in_for_rank_zero(const View& view) const {
    const Member self = net_.identity.self;
    for (Rank rank; rank < self.rank; rank = rank.next()) {
      if (view.is_up(rank)) return false;
    }
    return self.rank != Rank{0} && view.is_up(self);
  }

  Networking& net_;
  ChannelPtr channel_;
};

}  // namespace holdfast::core
