#pragma once

#include <list>

#include "net/connection.h"
#include "net/loop.h"
#include "net/passes.h"

namespace holdfast::core {

// A rank's service to its guests: it makes their calls, and hands out names for their writes.
class Gateway {
 public:
  Gateway(Machine& machine, const Member& self) : machine_(machine), self_(self) {}

  void adopt(ConnectionPtr connection);
  void close() { guests_.clear(); }

 private:
  struct Client {
    ConnectionPtr connection;
    size_t pending_calls = 0;
    size_t pending_bytes = 0;
    std::optional<Pass> pass;
  };
  using ClientPtr = std::shared_ptr<Client>;

  void on_packet(const ClientPtr& guest, Packet&& packet);
  void submit(const ClientPtr& guest, GuestCall&& request);
  void answer(const ClientPtr& guest, const Packet& packet);
  void take_pass_from(Client& guest);
  void dismiss(ClientPtr guest);

  Machine& machine_;
  const Member& self_;
  Passes passes_;
  std::list<ClientPtr> guests_;
};

}  // namespace holdfast::core
