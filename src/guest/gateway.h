#pragma once

#include <deque>
#include <list>

#include "guest/guest_write_ids.h"
#include "guest/value_exchange.h"
#include "runtime/loop.h"

namespace holdfast::core {

// A rank's service to its guests: it makes their calls, and hands out names for their writes.
//
// A guest keeps its small calls within its allowance. A call with a large value or answer waits
// here until there is room for that, which all guests share.
class Gateway {
 public:
  // Once `replaced` holds, guests are dropped unanswered, so that they move on to another rank.
  Gateway(Machine& machine, const Reactor& reactor, const Member& self,
          std::function<bool()> replaced, std::function<std::vector<Contact>()> contacts)
      : machine_(machine),
        reactor_(reactor),
        self_(self),
        replaced_(std::move(replaced)),
        contacts_(std::move(contacts)) {}

  void adopt(ConnectionPtr connection);
  // Does what must not be done from within the machine. Returns whether that has work again.
  bool advance();
  void close();

 private:
  struct Asked {
    GuestCall request;
    Time began;
  };
  struct Client {
    Client(const Reactor& reactor, ConnectionPtr own)
        : connection(std::move(own)), exchange(reactor, *connection) {}

    ConnectionPtr connection;
    ValueExchange exchange;
    Time joining_until;  // A restarted rank keeps its place from one step of its join to the next.
    std::optional<WriteIdGrant> grant;
    // These three are by the guest's numbers.
    absl::flat_hash_map<uint64_t, CallId> waits;
    absl::flat_hash_map<uint64_t, Asked> fetching;
    absl::flat_hash_map<uint64_t, uint64_t> moving;  // The sizes of values in either direction.
    uint64_t moving_bytes = 0;
    uint64_t unread_bytes = 0;  // At most so much of small answers is still to be sent.
  };
  using ClientPtr = std::shared_ptr<Client>;
  struct Waiting {
    std::weak_ptr<Client> guest;
    Asked asked;
  };

  bool free_a_place();
  void on_packet(const ClientPtr& guest, Packet&& packet);
  void on_call(const ClientPtr& guest, GuestCall&& request);
  void on_value(const ClientPtr& guest, uint64_t number, Value&& value);
  void on_done(Client& guest, uint64_t number);
  bool make_room();
  void admit(const ClientPtr& guest, Asked&& asked);
  void submit(const ClientPtr& guest, Asked&& asked, uint64_t reserved);
  void pass_value(const ClientPtr& guest, GuestOutcome&& reply, uint64_t reserved);
  void answer(const ClientPtr& guest, const Packet& packet);
  void hold(Client& guest, uint64_t number, uint64_t bytes);
  void release(Client& guest, uint64_t number);
  void take_grant_from(Client& guest);
  void dismiss(ClientPtr guest);

  Machine& machine_;
  const Reactor& reactor_;
  const Member& self_;
  std::function<bool()> replaced_;
  std::function<std::vector<Contact>()> contacts_;
  GuestWriteIds write_ids_;
  std::list<ClientPtr> guests_;
  std::deque<Waiting> waiting_;
  std::vector<CallId> abandoned_;  // Waits.
  uint64_t large_bytes_ = 0;       // Moving, or reserved for a call that has been made.
};

}  // namespace holdfast::core
