#pragma once

#include <array>

#include "protocol/flow/transport.h"
#include "testing/sim/network/tcp_flow.h"

namespace holdfast::sim {

class Process;
struct Connection;

// One process's end of a simulated connection. It takes the steps of the TCP runtime's Connection.
class Socket final : public Stream {
 public:
  enum class Stage : uint8_t { kUnaccepted, kDialing, kOpen, kClosed };

  Socket() = default;
  Socket(Connection& connection, Process& process) : connection_(&connection), process_(&process) {}

  void dial();
  // Its process reads a packet, or finds that its deadline has passed.
  void read(Signal signal, size_t bytes);
  void on_deadline();
  // Bytes of a message that is not yet whole have arrived.
  void on_part_received();

  bool push(Envelope&& envelope) override;
  void say_goodbye() override;
  void give_up() override;
  void allow_for(Duration slack) override;
  [[nodiscard]] bool is_leaving() const override { return said_goodbye_; }
  [[nodiscard]] bool has_parted() const override { return heard_goodbye_; }
  [[nodiscard]] bool is_quiet() const override;
  [[nodiscard]] bool is_retransmitting() const override;
  [[nodiscard]] SentPackets sent_packets() const override;
  [[nodiscard]] size_t queued_bytes() const override;
  [[nodiscard]] Time last_moved() const override { return last_moved_; }
  [[nodiscard]] Time last_heard() const override { return last_heard_; }

  [[nodiscard]] Connection& connection() const { return *connection_; }
  [[nodiscard]] Process& process() const { return *process_; }
  [[nodiscard]] Socket& other() const;
  [[nodiscard]] TcpFlow& flow() const;    // Of what it sends.
  [[nodiscard]] uint32_t number() const;  // No other socket has it at the same time.
  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] bool is_gone() const;
  [[nodiscard]] Span stall_limit() const;

 private:
  void drop() override;
  void take_hold(Stage stage);
  void open();
  void end(Ending ending);
  void send(Signal signal);
  [[nodiscard]] bool dialed() const;
  [[nodiscard]] LinkId link() const;

  Connection* connection_ = nullptr;
  Process* process_ = nullptr;
  Time hello_sent_ = kNever;
  Time last_moved_;
  Time last_heard_;
  Duration slack_{};
  Stage stage_ = Stage::kUnaccepted;
  bool said_goodbye_ = false;
  bool heard_goodbye_ = false;
};

struct Connection {
  std::array<Socket, 2> ends;    // The dialer's first.
  std::array<TcpFlow, 2> flows;  // From each end.
  LinkId dialed;
  uint32_t index = 0;
  uint32_t holders = 0;  // Link policies, packets, and segments under way.
  bool broken = false;   // It delivers nothing more, though an end may not know that yet.
};

}  // namespace holdfast::sim
