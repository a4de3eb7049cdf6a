#pragma once

#include <algorithm>
#include <deque>

#include "wire/codec.h"
#include "wire/message.h"

namespace holdfast::core {

// The messages that wait for a link's next connection, and where to dial for it.
class SendQueue {
 public:
  explicit SendQueue(const Address& address) : address_(address) {}

  void push(Envelope&& envelope) {
    bytes_ += cost_of(envelope);
    messages_.push_back(std::move(envelope));
  }
  Envelope pop() {
    Envelope first = std::move(messages_.front());
    messages_.pop_front();
    bytes_ -= cost_of(first);
    return first;
  }

  // Takes the time that a request has waited here off what it has left. False if that is all.
  static bool is_awaited(Envelope& envelope, Time now) {
    auto* request = std::get_if<Request>(&envelope.message);
    if (request == nullptr || request->expires == kNever) return true;
    request->time_left = TimeLeft::until(request->expires, now);
    return now < request->expires;
  }

  [[nodiscard]] bool empty() const { return messages_.empty(); }
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] const Address& address() const { return address_; }

 private:
  // A short message takes more memory here than on the wire.
  static size_t cost_of(const Envelope& envelope) {
    return std::max(encoded_size(envelope), sizeof envelope);
  }

  Address address_;
  std::deque<Envelope> messages_;
  size_t bytes_ = 0;
};

}  // namespace holdfast::core
