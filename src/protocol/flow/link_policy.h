#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "protocol/flow/dial_budget.h"
#include "protocol/flow/send_queue.h"
#include "protocol/flow/transport.h"

namespace holdfast::core {

// Decides what becomes of a rank's links to other ranks: one connection for each peer and lane,
// opened when there is something to send, and closed when the budget needs its place or a restart
// has replaced the peer.
//
// It is a deterministic state machine. A driver repeats: set_time, any number of events, and
// run_timers once next_due has come.
class LinkPolicy {
 public:
  // Messages to the peer may have been lost. It is never called from within send, and may call it.
  using OnLoss = std::function<void(Member peer, LinkLoss loss)>;
  using MemberOf = absl::FunctionRef<Member(Rank)>;

  static constexpr size_t kSmallQueueBytes = size_t{32} << 20;
  static constexpr size_t kCriticalQueueBytes = size_t{256} << 10;  // While memory is short.
  static constexpr size_t kBulkQueueBytes = size_t{1} << 30;  // Its values are shared, not copied.

  // The most links that so many sockets allow for.
  static size_t ceiling_for(size_t sockets_allowed) { return sockets_allowed * 3 / 4; }

  LinkPolicy(Member self, size_t budget, Transport& transport, OnLoss on_loss);
  ~LinkPolicy();

  void set_time(Time now) { now_ = now; }  // Never backwards.
  [[nodiscard]] Time next_due() const;
  void run_timers();

  // Events from the rank.
  void send(Member to, const Address& address, Envelope&& envelope);
  // As in Host.
  void expedite(Member peer);
  // Ends connections that may be half open: to ranks that return from a suspension, and to replaced
  // processes. Call it for each new view, before sending in it. `suspended` is sorted.
  void on_view(const std::vector<Rank>& suspended, MemberOf member_of);
  // As Congestion has it. Giving up connections that a full queue has stalled would replace each
  // by dials, which alone keep that queue full.
  void set_slack(Duration slack);
  // Says goodbye on each link once its queue is on the way. True when none is left.
  bool wind_down();

  [[nodiscard]] LinkState state_of(Member peer) const;  // Of the small lane.
  [[nodiscard]] Time last_heard(Member peer) const;
  SentByPeer take_sent_packets();  // As in Host.

  // Events from the transport.
  void on_opened(LinkId id);                      // Our dial.
  void on_accepted(LinkId id, StreamPtr stream);  // The peer's, which is open.
  void on_ended(LinkId id, const Stream& stream, Ending ending);
  void on_out_of_sockets();

  // How often each rare path was taken, so that tests can prove that they reach it.
  [[nodiscard]] const std::map<std::string_view, uint64_t>& events() const { return events_; }

 private:
  using Timers = std::multimap<Time, LinkId>;  // Those of one instant run in the order set.
  enum class Stage : uint8_t { kDialing, kDialed, kAccepted };

  struct Link {
    // Only `current` is sent on, and `spare` takes over once it has ended. That keeps the order.
    StreamPtr current;
    StreamPtr spare;                     // Dialed by the peer while we had a connection already.
    std::unique_ptr<SendQueue> waiting;  // Null if nothing waits.
    Timers::iterator timer;              // Always set while there is no `current`.
    Time next_dial;
    uint8_t dials = 0;              // Since the last connection, up to the longest backoff.
    Stage stage = Stage::kDialing;  // Of `current`.
    bool overflowed = false;
    bool is_free = false;  // Its next dial does not wait for the budget.

    // When dials are scarce, a first one goes before those to peers that have just not answered.
    [[nodiscard]] Duration handicap() const { return Duration(dials > 0 ? 1 : 0); }
    [[nodiscard]] bool is_open() const { return current && stage != Stage::kDialing; }
  };

  Link& link_for(LinkId id);
  [[nodiscard]] std::vector<LinkId> sorted_ids() const;
  [[nodiscard]] size_t queue_limit(Lane lane) const;
  void set_timer(LinkId id, Link& link, Time when);
  void on_timer(LinkId id, Link& link);
  void overflow(LinkId id, Link& link);
  void drain(LinkId id, Link& link);
  void use_accepted(LinkId id, Link& link, StreamPtr stream);
  void dial(LinkId id, Link& link);
  void on_dial_answered();
  void close_replaced(MemberOf member_of);
  void renew(LinkId id, Link& link, Time doubted_at);
  void leave_if_silent(Link& link, Time doubted_at);
  void shed();
  void report(LinkId id, LinkLoss loss);
  void count(std::string_view name) { ++events_[name]; }

  Member self_;
  size_t budget_;
  Transport& transport_;
  OnLoss on_loss_;
  size_t ceiling_ = ceiling_for(transport_.sockets_allowed());
  Time now_;
  Time shed_at_ = kNever;
  Time relax_at_ = kNever;     // When a lowered ceiling rises again.
  bool needs_socket_ = false;  // A dial has waited for one since the last shed().
  Duration slack_{};           // That the streams allow for,
  Time slack_needed_at_;       // and when as much was last asked for.
  Time last_squeeze_;
  Time last_break_;
  Time counted_at_;                               // By take_sent_packets.
  std::vector<std::pair<Rank, Time>> suspended_;  // Sorted, and since when this rank has known.
  DialBudget dials_;
  Timers timers_;
  absl::node_hash_map<LinkId, Link> links_;
  std::map<std::string_view, uint64_t> events_;
};

}  // namespace holdfast::core
