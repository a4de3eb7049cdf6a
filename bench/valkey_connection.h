#pragma once

#include <netinet/in.h>

#include <deque>
#include <string>
#include <vector>

#include "command/system/files.h"
#include "testing/harness/bench/target.h"

namespace holdfast::bench {

// One pipelined connection to one shard. It never blocks, and throws if the server goes away.
class ValkeyConnection {
 public:
  ValkeyConnection(const sockaddr_in& server, uint32_t replicas, bool gather);

  [[nodiscard]] int descriptor() const { return descriptor_.get(); }
  void get(uint32_t slot, std::string_view key);
  void put(uint32_t slot, std::string_view key, std::string_view value);
  // Writes as much of what is queued as the socket takes. Returns whether that was all.
  bool send();
  void receive(Target::OnAnswer on_answer);

 private:
  struct Put {
    uint32_t slot;
    std::string_view key;
    std::string_view value;
  };
  // Text of our own, then a large value that still belongs to the caller.
  struct Piece {
    std::string text;
    std::string_view value;
  };
  struct Expected {
    enum class Reply : uint8_t { kGet, kSet, kWait } reply;
    uint32_t slot;
  };

  std::string& text();
  void queue_puts();
  // Handles the reply at the start of `bytes`. Returns its size, or 0 if it has not all arrived.
  size_t take_reply(std::string_view bytes, Target::OnAnswer on_answer);

  tools::Descriptor descriptor_;
  uint32_t replicas_;
  bool gather_;
  std::vector<Put> puts_;
  std::deque<Piece> outbox_;
  size_t sent_ = 0;  // Of the first piece.
  std::deque<Expected> expected_;
  std::vector<uint32_t> awaiting_replicas_;
  std::vector<char> inbox_;
  size_t received_ = 0;
  size_t awaited_ = 0;  // The size of the reply at the start of the inbox, if known.
};

}  // namespace holdfast::bench
