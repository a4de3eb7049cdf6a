#pragma once

#include <functional>
#include <vector>

#include "protocol/membership/context.h"
#include "protocol/transfer/block_receiver.h"

namespace holdfast::core {

// What a rank's keeper, scatters and gathers share.
struct CodingParts {
  const Context& context;
  BlockReceiver& receiver;
  // How many more bytes this rank may store: of user data, or with the room for repair too.
  std::function<uint64_t(bool with_repair_room)> room = [](bool) { return uint64_t{0}; };
  std::vector<CodingMessage> own;  // Messages to this rank itself.
  bool has_news = false;           // Something has happened since the last tick began.

  void send(Member to, CodingMessage&& message) {
    if (to != context.self) return context.send(to, std::move(message));
    own.push_back(std::move(message));
    has_news = true;
  }
};

}  // namespace holdfast::core
