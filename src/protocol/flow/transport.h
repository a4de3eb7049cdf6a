#pragma once

#include <algorithm>
#include <memory>

#include "protocol/flow/sent_packets.h"
#include "wire/message.h"

// What the link policy needs of a network. TCP provides it in a job, and a model in the simulator.
namespace holdfast::core {

// Shorter than TCP's first pause after a lost SYN, so that a healed path is found by a new dial.
inline constexpr Duration kConnectTimeout = std::chrono::milliseconds(500);
// The kernel drops a connection whose data goes unacknowledged, or unread, for this long. Left
// alone, TCP would double its pauses, and resume minutes after a partition has healed.
inline constexpr Duration kStallLimit = std::chrono::seconds(2);
// On a congested network both limits grow, by so many times the extra delay of a round trip. The
// second allows for two more of TCP's tries.
inline constexpr int kSlacksToConnect = 2;
inline constexpr int kSlacksToStall = 8;
// Once the peer's kernel has answered, the path is sound and the process only slow or paused.
inline constexpr Duration kHandshakeTimeout = std::chrono::seconds(5);
// A dialer that waits for its answer has nothing in flight, so TCP would never tell it that the
// other end has lost the connection. It sends a keep-alive after this long, and again each time
// that its wait has doubled. The other kernel then acknowledges it, or resets the connection.
inline constexpr Duration kFirstKeepAlive = std::chrono::milliseconds(200);
// A goodbye that moves no byte for this long is given up.
inline constexpr Duration kGoodbyeSilence = std::chrono::seconds(2);

// Whether the message may pass the calls that wait for its connection, as heartbeats and views do.
// A rank's last words stay behind its answers.
inline bool passes_calls(const Message& message) {
  const auto* control = std::get_if<MembershipMessage>(&message);
  return control != nullptr && lane_of(message) == Lane::kSmall &&
         !std::holds_alternative<Farewell>(*control);
}

struct LinkId {
  Member peer;
  Lane lane = Lane::kSmall;

  auto operator<=>(const LinkId&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const LinkId& id) {
    return Hash::combine(std::move(hash), id.peer, id.lane);
  }
};

enum class Ending : uint8_t {
  kOrderly,  // Both ends said goodbye, and no message was lost.
  kBroken,
  kRefused,  // Nothing listens at the address, or not the process that was dialed.
};

// Our end of one connection. It keeps the order of its messages, but for those that pass calls, and
// loses them only by breaking. That it has opened or ended is reported later, never from within one
// of these methods.
class Stream {
 public:
  virtual ~Stream() = default;

  // Queues a message on an open stream. False if it is too large to be sent.
  virtual bool push(Envelope&& envelope) = 0;
  // Begins an orderly end. Messages still arrive, but no more may be sent.
  virtual void say_goodbye() = 0;
  // Ends it as broken.
  virtual void give_up() = 0;
  // Round trips take `slack` longer than usual. On a dial, call it at once or not at all.
  virtual void allow_for(Duration /*slack*/) {}

  // Either end has said goodbye, or we have given up.
  [[nodiscard]] virtual bool is_leaving() const = 0;
  // Both ends have said goodbye, and only the end of the stream is still to come.
  [[nodiscard]] virtual bool has_parted() const = 0;
  // No message is queued or half received.
  [[nodiscard]] virtual bool is_quiet() const = 0;
  // Its data has gone unacknowledged more than once, so the next try is a while away.
  [[nodiscard]] virtual bool is_retransmitting() const = 0;
  // Since it opened. The counts wrap round, and `lost` falls when a duplicate is reported.
  [[nodiscard]] virtual SentPackets sent_packets() const = 0;
  [[nodiscard]] virtual size_t queued_bytes() const = 0;
  [[nodiscard]] virtual Time last_moved() const = 0;  // Any byte, either way.
  [[nodiscard]] virtual Time last_heard() const = 0;

  // Since this was last called.
  SentPackets take_sent_packets() {
    const SentPackets total = sent_packets();
    const SentPackets fresh{
        total.all - taken_.all,
        static_cast<uint32_t>(std::max(static_cast<int32_t>(total.lost - taken_.lost), 0))};
    taken_ = {total.all, taken_.lost + fresh.lost};
    return fresh;
  }

 private:
  friend struct DropStream;
  virtual void drop() = 0;

  SentPackets taken_;
};

struct DropStream {
  void operator()(Stream* stream) const { stream->drop(); }
};
// Dropping it closes the connection, and nothing more is reported of it.
using StreamPtr = std::unique_ptr<Stream, DropStream>;

class Transport {
 public:
  virtual ~Transport() = default;

  // The stream later opens or ends, within the timeouts above.
  virtual StreamPtr dial(LinkId link, const Address& address) = 0;
  // The sockets that this rank has open for any purpose, and the most that it may have.
  [[nodiscard]] virtual size_t sockets_open() const = 0;
  [[nodiscard]] virtual size_t sockets_allowed() const = 0;
  [[nodiscard]] virtual bool is_short_of_memory() const = 0;
};

}  // namespace holdfast::core
