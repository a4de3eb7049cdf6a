#pragma once

#include <list>

#include "node/runtime/connection.h"
#include "node/runtime/socket_table.h"

namespace holdfast::core {

// Sockets that one rank may have open. The rest of the descriptor limit is the application's.
inline size_t socket_allowance() { return descriptor_limit() * 3 / 4; }

// Accepts connections, and hands on those that prove the job's secret.
class Listener final : public Watcher {
 public:
  Listener(Reactor& reactor, const Identity& identity, Descriptor socket);
  ~Listener() override { reactor_.forget(socket_); }

  // Must replace the connection's handlers, or drop it.
  std::function<void(ConnectionPtr)> on_connection;

  // While paused, new connections wait in the kernel.
  void set_paused(bool paused);
  [[nodiscard]] uint16_t port() const { return port_; }
  [[nodiscard]] ListenerId id() const { return id_; }

 private:
  void on_events(uint32_t events) override;
  size_t on_work() override;
  bool make_room();
  void admit(Descriptor socket);

  Reactor& reactor_;
  const Identity& identity_;
  Descriptor socket_;
  uint16_t port_;
  ListenerId id_ = id_of_listener(socket_);
  size_t allowance_ = socket_allowance();
  bool paused_ = false;
  bool work_planned_ = false;
  std::list<ConnectionPtr> unproven_;  // Oldest first.
  Timer retry_{reactor_, [this] { on_events(EPOLLIN); }};
};

}  // namespace holdfast::core
