#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "node/runtime/ack_saver.h"
#include "node/runtime/handshake.h"
#include "node/runtime/reactor.h"
#include "protocol/flow/transport.h"
#include "wire/frame.h"
#include "wire/packet.h"

namespace holdfast::core {

// Who this process is to those that it dials, and to those that dial it.
struct Identity {
  Secret secret = random_secret();  // Until it belongs to a job, it refuses everyone.
  Member self = kAnyone;
  Address source;        // Connections leave from this IP, if it has one.
  bool serving = false;  // Until then, links and guests are put off without being refused.
  // What ranks know before their launch has a secret. It serves only to start and to probe.
  std::optional<Secret> meeting;
};

class Connection;
// Dropping it closes the connection without a call to `ended`, even from within a handler.
using ConnectionPtr = std::unique_ptr<Connection, DropStream>;

// One TCP connection: the handshake, packets in both directions, and the goodbye.
class Connection final : public Watcher, public Stream {
 public:
  // Handlers run only from the reactor's dispatch, timers and work, never from a method below.
  struct Handlers {
    std::function<void()> opened;
    std::function<void(Packet&&)> packet;
    std::function<void(Ending)> ended;
    std::function<Value(const Piece&)> room_for;  // As in Peer.
  };

  static ConnectionPtr dial(Reactor& reactor, const Identity& identity, Purpose purpose, Member to,
                            const Address& address);
  // `identity` must outlive the handshake.
  static ConnectionPtr accept(Reactor& reactor, const Identity& identity, Descriptor socket);

  // `opened` may replace the others.
  Handlers on;

  // Queues a packet, even before the connection is open. False if it is too large for a frame.
  bool send(const Packet& packet);
  // For one that is about to be dropped. The packet is lost unless the socket takes it at once.
  void send_last(const Packet& packet);
  // Ends the connection with that packet, or with a reset if the socket does not take it at once.
  // Keep the socket that it returns until the packet may have arrived: a closed one would answer
  // the other end's next bytes with a reset.
  [[nodiscard]] Descriptor part_with(const Packet& packet);

  bool push(Envelope&& envelope) override;
  void say_goodbye() override;
  void give_up() override;
  void allow_for(Duration slack) override;
  [[nodiscard]] bool is_leaving() const override { return said_goodbye_; }
  [[nodiscard]] bool has_parted() const override { return heard_goodbye_ && writer_.empty(); }
  [[nodiscard]] bool is_quiet() const override { return writer_.empty() && !reader_.mid_frame(); }
  [[nodiscard]] bool is_retransmitting() const override;
  [[nodiscard]] SentPackets sent_packets() const override;
  [[nodiscard]] size_t queued_bytes() const override { return writer_.queued_bytes(); }
  [[nodiscard]] Time last_moved() const override { return last_moved_; }
  [[nodiscard]] Time last_heard() const override { return last_heard_; }

  // Positions in the stream of frames: all that was given to send, and what the other host has.
  [[nodiscard]] uint64_t given_bytes() const { return written_ + queued_bytes(); }
  [[nodiscard]] uint64_t acknowledged_bytes() const;

  [[nodiscard]] bool is_stranger() const { return stage_ == Stage::kAwaitingHello; }
  [[nodiscard]] bool is_open() const { return stage_ == Stage::kOpen; }
  // Whether it broke by a timeout or the like, so that the other end may still have it open.
  [[nodiscard]] bool was_cut() const { return was_cut_; }
  [[nodiscard]] bool was_reset() const { return was_reset_; }
  [[nodiscard]] const Descriptor& socket() const { return socket_; }
  // These two hold once the connection has opened.
  [[nodiscard]] Purpose purpose() const { return purpose_; }
  [[nodiscard]] Member peer() const { return peer_; }

 private:
  enum class Stage : uint8_t {
    kConnecting,
    kAwaitingAnswer,
    kAwaitingHello,
    kAwaitingProof,
    kOpen,
    kClosed
  };
  // What is needed only until the connection is open.
  struct Introduction {
    Handshake handshake;
    std::array<char, sizeof(Greeting)> heard{};
    size_t heard_bytes = 0;
    Time hello_sent;
    uint32_t keep_alives_heard = 0;
  };

  Connection(Reactor& reactor, const Identity& identity, Descriptor socket, Stage stage);

  void drop() override;
  void on_events(uint32_t events) override;
  void on_send() override;
  void on_all_sent() override { acks_.consume_if_due(); }
  void on_reminder() override { acks_.on_reminder(); }
  size_t on_work() override;
  void on_deadline();

  // The handshake, in connection_handshake.cpp.
  void greet();
  template <class T>
  bool hear(T& message);
  template <class T>
  bool tell(const T& message, int flags = 0);
  void send_hello();
  void keep_dial_alive();
  void hear_hello();
  void hear_answer();
  void dial_by_name(Member to);
  void hear_proof();
  void open(Member peer);

  [[nodiscard]] bool is_bulk() const { return purpose_ != Purpose::kSmallLane; }
  size_t read_some(size_t enough);
  size_t read_once();
  size_t write_some();
  void send_receipt();
  void place(Packet& packet, Value& attachment) const;
  void deliver(Packet&& packet);
  void plan_send();
  void plan_work();
  void note_error(int error);
  void end(Ending ending);
  void close();

  Reactor& reactor_;
  const Identity* listener_ = nullptr;
  Descriptor socket_;
  AckSaver acks_{reactor_, socket_};  // Only for the small lane.
  Stage stage_;
  Purpose purpose_ = Purpose::kProbe;
  Member peer_;
  Ending at_deadline_ = Ending::kBroken;
  bool readable_ = false;
  bool writable_ = true;
  bool hung_up_ = false;  // No further edge will come, so read on to the end of the stream.
  bool send_planned_ = false;
  bool work_planned_ = false;
  bool given_up_ = false;
  bool was_cut_ = false;
  bool was_reset_ = false;
  bool said_goodbye_ = false;
  bool heard_goodbye_ = false;
  Time last_moved_ = reactor_.now();
  Time last_heard_ = reactor_.now();
  uint8_t slices_in_a_row_ = 0;
  uint8_t short_reads_ = 0;  // That are still to be made.
  uint64_t written_ = 0;     // Positions in the two streams of frames.
  uint64_t read_ = 0;
  uint64_t receipted_ = 0;  // The reader's attached bytes at the last receipt.
  Loans loans_{reactor_.lender()};
  FrameWriter writer_;
  std::unique_ptr<Introduction> introduction_;
  Timer deadline_{reactor_, [this] { on_deadline(); }};
  FrameReader<Packet> reader_;
};

}  // namespace holdfast::core
