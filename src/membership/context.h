#pragma once

#include <map>
#include <random>
#include <string_view>

#include "base/memory_reserve.h"
#include "flow/congestion.h"
#include "flow/lateness.h"
#include "membership/view/view.h"
#include "wire/message.h"
#include "wire/stats.h"

namespace holdfast::core {

enum class ReadMode : uint8_t {
  kConfirmed,  // Every holder confirms each read. Right whatever clocks do.
  kLeased,     // A confirmation lasts a while. Wrong if a paused primary's clock stops.
};

struct Settings {
  ReadMode reads = ReadMode::kConfirmed;
  uint32_t link_budget = 384;
  uint64_t memory_budget = uint64_t{1} << 30;
  Duration call_deadline = kCallDeadline;
  // How long a range that still serves waits for a silent holder before copying elsewhere.
  Duration repair_delay = std::chrono::seconds(30);
  // Repair bytes a second, that a rank sends and that it receives, for ranges that still serve.
  uint64_t repair_rate = uint64_t{128} << 20;
  // All nodes share the job's directory, so a Recovery lists every restart.
  bool restarts_on_record = true;
};

// Everything that leaves the protocol. No method may call back into it.
class Host {
 public:
  virtual ~Host() = default;
  // Queues a message on lane_of(it), connecting if need be. `to` is never the sender itself.
  virtual void send(Member to, const Address& address, Envelope&& envelope) = 0;
  virtual void complete(CallId call, Outcome&& outcome) = 0;
  // Logs an event of the whole job. Only one rank logs each event.
  virtual void log(std::string_view line) = 0;
  // Answers Op::kSnapshot without blocking: starts writing the range, or says how that went.
  virtual Outcome snapshot(RangeId range, std::string_view description) = 0;
  [[nodiscard]] virtual SpareMemory spare_memory() const { return {}; }
  // Whether the job's record said that it has ended, when it was last read. Does not block.
  virtual bool job_has_ended() { return false; }
};

// What the parts of one rank's state machine share. Peer owns it and the parts hold it as const, so
// they can send, count and draw numbers, but only read the rest.
struct Context {
  Member self;
  Settings settings;
  Host& host;
  ViewPtr view;
  Time now;
  mutable std::minstd_rand random;
  mutable Stats stats;
  mutable std::map<std::string_view, uint64_t> events;
  Congestion congestion;
  Lateness lateness;
  bool stranded = false;  // A recovery has abandoned this rank's view.

  // Whether this process is out of the job for good, so that all its calls end kClosed.
  [[nodiscard]] bool replaced() const { return stranded || !view->is_current(self); }
  [[nodiscard]] const Layout& layout() const { return view->layout(); }
  [[nodiscard]] Duration slack() const { return congestion.slack(now); }
  [[nodiscard]] Duration backstop() const {
    return kResendBackstop + std::min(slack(), kResendBackstop);
  }
  [[nodiscard]] uint32_t ranks_per_node() const { return layout().size() / layout().node_count(); }

  // Drops a message for a replaced incarnation, whose address is gone from the view.
  void send(Member to, Message&& message) const {
    if (!view->is_current(to) || to == self) return;
    ++stats.messages_sent;
    host.send(to, view->state(to.rank).address, {view->epoch(), std::move(message)});
  }
  void send(Rank to, Message&& message) const { send(view->member(to), std::move(message)); }

  // Counts a rare path, so that tests can prove that they reach it. `name` is a literal.
  void count(std::string_view name) const { ++events[name]; }
};

}  // namespace holdfast::core
