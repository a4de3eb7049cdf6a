#pragma once

#include <optional>

#include "node/runtime/connection.h"

namespace holdfast::core {

// A connection for code that waits instead of being called back, as start-up does.
class Channel {
 public:
  explicit Channel(ConnectionPtr connection) : connection_(std::move(connection)) {
    connection_->on.ended = [this](Ending ending) { ending_ = ending; };
    connection_->on.packet = [this](Packet&& packet) {
      if (inbox_.size() < kMaxPackets) inbox_.push_back(std::move(packet));
    };
  }
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  void send(const Packet& packet) { connection_->send(packet); }

  // The next packet, if it is a T.
  template <class T>
  std::optional<T> take() {
    if (inbox_.empty() || !std::holds_alternative<T>(inbox_.front())) return std::nullopt;
    std::optional<T> packet = std::get<T>(std::move(inbox_.front()));
    inbox_.erase(inbox_.begin());
    return packet;
  }

  [[nodiscard]] bool has_news() const { return !inbox_.empty() || ended(); }
  [[nodiscard]] bool is_open() const { return connection_->is_open(); }
  [[nodiscard]] bool ended() const { return ending_.has_value(); }
  [[nodiscard]] bool refused() const { return ending_ == Ending::kRefused; }
  [[nodiscard]] const Descriptor& socket() const { return connection_->socket(); }

 private:
  static constexpr size_t kMaxPackets = 4;

  ConnectionPtr connection_;
  std::vector<Packet> inbox_;
  std::optional<Ending> ending_;
};

using ChannelPtr = std::unique_ptr<Channel>;

}  // namespace holdfast::core
