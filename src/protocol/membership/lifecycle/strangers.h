#pragma once

#include "protocol/membership/context.h"

namespace holdfast::core {

// Asks a process that was restarted in a later view than this rank's for that view. The heartbeat
// has this rank's address, which the other needs if that view has replaced this process.
inline void ask_stranger(const Context& context, Member stranger, const Address& address) {
  const Epoch epoch = context.view->epoch();
  const Heartbeat heartbeat{context.view->state(context.self.rank).address};
  context.stats.messages_sent += 2;
  context.host.send(stranger, address, {epoch, MembershipMessage(heartbeat)});
  context.host.send(stranger, address, {epoch, MembershipMessage(FetchView{})});
}

}  // namespace holdfast::core
