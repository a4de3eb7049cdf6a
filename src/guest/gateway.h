#pragma once

#include <list>

#include "guest/guest_write_ids.h"
#include "runtime/connection.h"
#include "runtime/loop.h"

namespace holdfast::core {

// A rank's service to its guests: it makes their calls, and hands out names for their writes.
class Gateway {
 public:
  // Once `replaced` holds, guests are dropped unanswered, so that they move on to another rank.
  Gateway(Machine& machine, const Member& self, std::function<bool()> replaced)
      : machine_(machine), self_(self), replaced_(std::move(replaced)) {}

  void adopt(ConnectionPtr connection);
  void close() { guests_.clear(); }

 private:
  struct Client {
    ConnectionPtr connection;
    size_t pending_calls = 0;
    size_t pending_bytes = 0;
    std::optional<WriteIdGrant> grant;
  };
  using ClientPtr = std::shared_ptr<Client>;

  void on_packet(const ClientPtr& guest, Packet&& packet);
  void submit(const ClientPtr& guest, GuestCall&& request);
  void answer(const ClientPtr& guest, const Packet& packet);
  void take_grant_from(Client& guest);
  void dismiss(ClientPtr guest);

  Machine& machine_;
  const Member& self_;
  std::function<bool()> replaced_;
  GuestWriteIds write_ids_;
  std::list<ClientPtr> guests_;
};

}  // namespace holdfast::core
