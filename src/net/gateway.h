#pragma once

#include <list>

#include "net/connection.h"
#include "net/loop.h"

namespace holdfast::core {

// A rank's service to its guests: it makes their calls as its own.
class Gateway {
 public:
  explicit Gateway(Machine& machine) : machine_(machine) {}

  void adopt(ConnectionPtr connection);
  void close() { guests_.clear(); }

 private:
  struct Client {
    ConnectionPtr connection;
    size_t pending_calls = 0;
    size_t pending_bytes = 0;
  };
  using ClientPtr = std::shared_ptr<Client>;

  void on_packet(const ClientPtr& guest, Packet&& packet);
  void submit(const ClientPtr& guest, GuestCall&& request);
  void answer(const ClientPtr& guest, const Packet& packet);

  Machine& machine_;
  std::list<ClientPtr> guests_;
};

}  // namespace holdfast::core
