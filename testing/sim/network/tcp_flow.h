#pragma once

#include "protocol/flow/sent_packets.h"
#include "testing/sim/network/packet.h"

namespace holdfast::sim {

class TcpFlow;

// Consecutive bytes of a stream, none of which has arrived.
struct Extent {
  Packet* first = nullptr;  // The one that `begin` lies in.
  uint64_t begin = 0;
  uint64_t end = 0;

  [[nodiscard]] uint64_t size() const { return end - begin; }
  Extent take_front(uint64_t most);
};

// A run of IP packets that leave together, and are queued or dropped as one.
struct Segment final : Sleeper {
  enum class Stage : uint8_t { kOnTheWire, kAtFarPort, kArrived, kDropped };

  void wake() override;

  TcpFlow* flow = nullptr;
  Segment* next = nullptr;
  Extent extent;
  Instant sent{};
  Instant acknowledged{};  // Known once it has arrived.
  uint32_t packets = 0;
  Stage stage = Stage::kOnTheWire;
  bool filled_window = false;
};

// One direction of a connection: Reno with selective acknowledgements, and both kernels' buffers.
//
// An acknowledgement is a time noted on its segment, and is an event only if the sender waits for
// it. None is lost, and only a segment that was really dropped is sent again.
class TcpFlow final : public Sleeper {
 public:
  TcpFlow() = default;
  TcpFlow(Network& network, Socket& from) : network_(&network), from_(&from) {}

  // The sending process.
  void write(Packet& packet);
  void advance();  // Sends what the windows allow.
  // What the kernel has not taken is lost. It still sends the rest, if it has power.
  void close(bool powered);
  // The receiving process.
  void on_read(size_t bytes);

  // The network.
  void on_arrival(Segment& segment, Instant acknowledged);
  void on_drop(Segment& segment);
  void resend_now();
  void abandon();        // Loses all that it holds, and all that is written later.
  void free_segments();  // Once none is under way.

  [[nodiscard]] Network& network() const { return *network_; }
  [[nodiscard]] Socket& from() const { return *from_; }
  [[nodiscard]] bool is_abandoned() const { return abandoned_; }
  [[nodiscard]] bool has_unsent() const { return unsent_.size() > 0; }
  [[nodiscard]] bool is_half_received() const;
  [[nodiscard]] bool is_all_delivered() const { return undelivered_.first == nullptr; }
  [[nodiscard]] uint32_t timeouts_in_a_row() const { return timeouts_; }
  [[nodiscard]] SentPackets sent_packets() const { return sent_; }
  // Bytes that the process still holds, as its kernel has no room for them.
  [[nodiscard]] size_t queued_bytes() const;

  Instant last_arrival{};  // At the far port, which keeps its segments in order.
  Instant last_departure{};

 private:
  // Each connection has six, and a job has millions of connections, so these allocate nothing.
  template <class Item>
  struct Chain {
    Item* first = nullptr;
    Item* last = nullptr;

    void push(Item& item) {
      item.next = nullptr;
      (first == nullptr ? first : last->next) = &item;
      last = &item;
    }
    Item& pop() { return *std::exchange(first, first->next); }
  };
  static constexpr float kFirstWindow = 10;

  void wake() override;
  void wake_by(Instant when);
  void take_acknowledgements();
  void on_acknowledged(const Segment& segment);
  void mark_lost(Segment& segment);
  void time_out();
  void send_what_fits();
  void send(Extent& source);
  [[nodiscard]] const Segment* first_undropped() const;
  [[nodiscard]] bool is_all_dropped() const { return dropped_ > 0 && first_undropped() == nullptr; }
  [[nodiscard]] bool is_receiver_full() const;
  [[nodiscard]] bool is_stuck() const;
  [[nodiscard]] bool is_corked() const;
  [[nodiscard]] bool may_probe() const { return !probed_ && in_flight_ > 1; }
  [[nodiscard]] bool has_work() const;
  [[nodiscard]] Instant resend_at() const;
  [[nodiscard]] Instant next_due() const;
  [[nodiscard]] size_t kernel_room() const;

  Network* network_ = nullptr;
  Socket* from_ = nullptr;
  Chain<Packet> undelivered_;
  Extent unsent_;
  Chain<Segment> flight_;  // Unacknowledged, in the order sent.
  Chain<Segment> lost_;    // To be sent again, in the order of the stream.
  Instant progress_at_{};
  Instant timer_began_{};
  Instant reduced_at_{};  // Losses among what was sent earlier do not shrink the window again.
  Instant alarm_ = Instant::max();
  Span round_trip_{};
  uint64_t unread_bytes_ = 0;
  SentPackets sent_;
  float window_ = kFirstWindow;  // This and the next two count packets.
  float threshold_ = 1e9;
  uint32_t in_flight_ = 0;
  uint32_t dropped_ = 0;  // Segments of the flight.
  uint8_t timeouts_ = 0;
  bool probed_ = false;
  bool powered_ = true;
  bool abandoned_ = false;
};

}  // namespace holdfast::sim
