#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "protocol/flow/timing.h"
#include "wire/codec.h"
#include "wire/message.h"

namespace holdfast::core {

// The messages that wait for a link's next connection, and where to dial for it.
class SendQueue {
 public:
  explicit SendQueue(const Address& address) : address_(address) {}

  void push(Envelope&& envelope, Time now) {
    bytes_ += cost_of(envelope);
    messages_.push_back({std::move(envelope), now});
  }

  // Takes the first message, and returns it unless it has expired. A request loses the time that
  // it has waited here from what it has left.
  std::optional<Envelope> pop(Time now) {
    auto [envelope, queued] = std::move(messages_.front());
    messages_.pop_front();
    bytes_ -= cost_of(envelope);
    if (auto* request = std::get_if<Request>(&envelope.message)) {
      if (now >= request->expires) return std::nullopt;
      request->note_departure(now);
    } else if (now >= queued + kLongestWaitForLink && is_repeated(envelope.message) && !empty()) {
      return std::nullopt;
    }
    return std::move(envelope);
  }

  // When a dial for these messages, of which there is at least one, is no longer worth beginning.
  [[nodiscard]] Time expires() const { return messages_.back().queued + kLongestWaitForLink; }
  [[nodiscard]] bool empty() const { return messages_.empty(); }
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] const Address& address() const { return address_; }

 private:
  struct Entry {
    Envelope envelope;
    Time queued;
  };

  // Whether the sender sends this again for as long as it matters. The last one is kept all the
  // same, or nothing would get through where connections take a second to open.
  static bool is_repeated(const Message& message) {
    const auto* control = std::get_if<MembershipMessage>(&message);
    return control != nullptr && (std::holds_alternative<Heartbeat>(*control) ||
                                  std::holds_alternative<Probe>(*control) ||
                                  std::holds_alternative<AskWitness>(*control) ||
                                  std::holds_alternative<AskCoWatcher>(*control) ||
                                  std::holds_alternative<Petition>(*control) ||
                                  std::holds_alternative<FetchView>(*control));
  }

  // A short message takes more memory here than on the wire.
  static size_t cost_of(const Envelope& envelope) {
    return std::max(encoded_size(envelope), sizeof envelope);
  }

  Address address_;
  std::deque<Entry> messages_;
  size_t bytes_ = 0;
};

}  // namespace holdfast::core
