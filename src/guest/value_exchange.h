#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "base/checksum.h"
#include "guest/link_credit.h"
#include "runtime/connection.h"

namespace holdfast::core {

// Large values between a guest and its gateway, by their calls' numbers. One end offers a value and
// the other pulls it, so small packets on the connection wait only for what has been pulled.
class ValueExchange {
 public:
  ValueExchange(const Reactor& reactor, Connection& connection)
      : reactor_(reactor), connection_(connection) {}

  ValueOffer offer(uint64_t number, Value value);
  // Whether some of an offered value is still to be sent.
  [[nodiscard]] bool is_offering(uint64_t number) const { return outgoing_.contains(number); }
  void fetch(uint64_t number, ValueOffer offer);
  void drop(uint64_t number);

  void on(const GuestPull& pull);
  // Returns the value that the piece completes. That is a refused one if the value was withdrawn,
  // or there is no memory for it.
  std::optional<Value> on(GuestPiece&& piece);

 private:
  struct Outgoing {
    Value value;
    size_t sent = 0;
  };
  struct Incoming {
    ValueOffer offer;
    size_t pulled = 0;
    size_t filled = 0;
    Value value;
    std::unique_ptr<RunningHash> hash;
  };

  void pull();
  static std::optional<Value> add(Incoming& incoming, Value&& piece);

  const Reactor& reactor_;
  Connection& connection_;
  absl::flat_hash_map<uint64_t, Outgoing> outgoing_;
  absl::flat_hash_map<uint64_t, Incoming> incoming_;
  std::deque<uint64_t> to_pull_;
  LinkCredit credit_;
};

}  // namespace holdfast::core
