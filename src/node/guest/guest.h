#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <atomic>

#include "node/directory/job_search.h"
#include "node/guest/answer_parts.h"
#include "node/guest/attach.h"
#include "node/guest/block_window.h"
#include "node/guest/failed_puts.h"
#include "node/guest/gateway_scout.h"
#include "node/guest/guest_line.h"
#include "node/guest/guest_link.h"
#include "node/guest/guest_writes.h"
#include "node/guest/mate_scout.h"
#include "node/runtime/background_tasks.h"
#include "node/runtime/exposed_socket.h"
#include "node/runtime/loop.h"
#include "protocol/flow/answer_sizes.h"

namespace holdfast::core {

// A guest's call, from when it is sent until it is answered.
struct GuestFlight {
  bool is_out = false;  // The gateway has the call.
  bool is_held = false;
  uint64_t small_bytes = 0;  // Of the allowance.
  BlockWindow::Flight large;
  std::optional<BlockId> block;  // The call's value, or its answer's.
  std::shared_ptr<JoinedParts> parts;
  uint64_t digest_of_parts = 0;  // As in GuestOutcome.
};

// A process that stores nothing, and has a rank of the job, its gateway, make its calls.
class Guest final : public Machine {
 public:
  explicit Guest(const GuestConfig& config);  // Throws StartError.

  Reactor& reactor() { return reactor_; }

  void set_time(Time /*now*/) override {}
  void submit(CallId id, Call&& call, Duration waited) override;
  void cancel(CallId id) override;
  [[nodiscard]] uint64_t room() const override { return kMaxValueBytes; }
  Time flush() override;
  void stop(std::string_view failure) override;

 private:
  static constexpr Duration kReviewInterval = kGuestSilence / 3;
  static constexpr Duration kLateEcho = std::chrono::milliseconds(30);  // Within one node.
  // A thin rank leaves a gateway that is suspended, and one that is merely silent only after this.
  static constexpr Duration kThinPatience = std::chrono::seconds(4);

  struct Pending {
    Call call;
    Time began;
    Time deadline;
    GuestFlight flight;
    uint64_t answer_bytes = 0;       // If the gateway has said so.
    std::optional<Outcome> answer;   // While its value is on the way.
    bool is_settling = false;        // A write that a lost gateway may have made.
    bool was_below_floor = false;    // Its last answer was such a refusal.
    bool has_heard_not_yet = false;  // See GuestNotYet.
    bool has_had_parts = false;      // A second try waits for the whole value.
  };
  struct AwaitedEcho {
    Time since;             // When it was sent, or last seen to advance on the link.
    uint64_t end;           // Its place in the stream to the gateway.
    uint64_t acknowledged;  // Of that stream, at `since`.
  };
  // What the job's record showed. A background task fills it, as reading the file may block.
  struct RecordNews {
    std::atomic<bool> has_come = false;
    std::optional<JobRecord> job;
    bool have_all_exited = false;  // The ranks that it lists, while it was the latest.
    bool is_directory_removed = false;
    bool is_record_removed = false;  // From a directory that can still be read.
  };

  struct Thin {
    explicit Thin(const ThinBeat& first) : beat(first) {}

    ThinBeat beat;
    std::function<void()> on_restoring;  // As in ThinPlace.
    bool beats = false;                  // From its Op::kJoin on.
    std::optional<CallId> join;
    std::vector<CallId> endings;  // Closes and leaves.
    Time beat_at;
    Time asked_at = kNever;  // The oldest beat with no answer.
    Time leaves_at = kNever;
    Time tries_mates_until = kNever;
    std::vector<Contact> mates;
    std::vector<Contact> contacts;  // As a gateway last gave them.
    Time reads_record_at;
    Duration late_after = kLateEcho;  // It grows with each false alarm.
    Duration awaiting_for{};          // Between beats, while it awaits a view.
    ThinEnd end;
    std::optional<MateScout> scout;  // While the gateway is late.
  };

  void await_job(const GuestConfig& config, Time deadline);
  void find_home_gateway(const GuestConfig& config, Time deadline);
  void move_home(const GuestConfig& config);
  void find_first_gateway(const GuestConfig& config, Time deadline);
  [[nodiscard]] bool has_search_ended() const;
  void narrow_to(Rank rank, const GuestConfig& config);
  void search();
  void review_search();
  void end_all_calls();
  std::shared_ptr<RecordNews> take_news();
  bool take_contacts(const RecordNews& news);
  void read_record();
  bool has_job_ended(const RecordNews& news);
  void use(ConnectionPtr gateway);
  void on_packet(Packet&& packet);
  void on_gateway_ended();
  void lose_gateway();
  void move_if_asked();
  void review_later();
  void review();
  void watch_gateway();
  void on_echo(const Echo& echo);
  [[nodiscard]] bool is_ill_served() const;
  void seek_better_gateway();
  [[nodiscard]] bool only_watches() const;
  void send_scout();
  void follow_scout();
  [[nodiscard]] JobRecord other_ranks() const;

  [[nodiscard]] std::vector<CallId> pending_ids() const;

  // In guest_thin.cpp.
  [[nodiscard]] bool beats() const { return thin_ && thin_->beats; }
  [[nodiscard]] JobSearch::Pace pace() const {
    return thin_ ? JobSearch::Pace::kGentle : JobSearch::Pace::kBrisk;
  }
  [[nodiscard]] Duration patience() const { return thin_ ? kThinPatience : kGuestSilence; }
  void submit_as_thin(CallId id, Op op);
  void end_thin_calls();
  void beat_after(Duration delay);
  void beat();
  void on_thin_gateway_changed();
  JobRecord take_places_to_search();
  void note_end_on_record(const RecordNews& news);
  bool is_time_to_read_record();
  void doubt_gateway();
  void trust_gateway();
  void follow_mate_scout();
  void on_thin_answer(ThinAnswer&& answer);

  // In guest_calls.cpp.
  [[nodiscard]] Duration gateway_time() const {
    return reactor_.now().time_since_epoch() + gateway_ahead_;
  }
  static bool is_long_wait(const Call& call);
  GuestLine& line(bool is_large) { return is_large ? large_ : small_; }
  void settle_old_tickets();
  void serve(GuestLine& served);
  [[nodiscard]] bool is_late(const Pending& pending, const GuestLine& served) const;
  bool dispatch(CallId id, GuestLine& served);
  bool has_room(Time room_at);
  bool has_room_for(uint64_t value_bytes, uint64_t charge, uint64_t link_bytes);
  bool may_begin_write();
  void release_write(const WriteId& id);
  bool forward(CallId id, Pending& pending, uint64_t answer_bytes);
  void add_terms(GuestCall& request, const Pending& pending) const;
  void send_echo(Window::Cost cost = {});
  void on_held(CallId id);
  void give_up_overdue();
  Time give_up_early();
  void recall_calls();
  [[nodiscard]] bool may_have_happened(CallId id) const;
  void land(Pending& pending);
  void give_up(CallId id);
  void finish(CallId id, Outcome&& outcome);

  // In guest_answers.cpp.
  [[nodiscard]] bool must_wait_on(const Pending& pending, const Outcome& outcome) const;
  void note_size(const Call& call, uint64_t answer_bytes);
  void on_answer(GuestOutcome&& answer);
  bool tries_again(CallId id, const Outcome& outcome);
  void send_again(CallId id);
  void pull_answer(CallId id, const BlockHandle& handle);
  void pull_part(const GuestPart& part);
  void review_parts(CallId id, BlockReceiver::Arrival arrival);
  void on_pulled(CallId id, const Value& value, BlockReceiver::Arrival arrival);

  Reactor reactor_;
  BackgroundTasks background_;
  Directory directory_;
  std::shared_ptr<const Descriptor> held_directory_;  // It follows a move, and shows a removal.
  std::string node_;
  std::optional<GuestLife> life_;
  bool follows_job_;
  JobRecord job_;
  bool has_chosen_job_ = false;
  bool attached_ = false;
  bool job_ended_ = false;
  bool pinned_ = false;               // To one rank.
  std::shared_ptr<RecordNews> news_;  // While a read is under way.
  Time exited_since_ = kNever;
  Time unrecorded_since_ = kNever;
  std::optional<JobSearch> search_;
  Time idle_search_ends_;
  absl::btree_set<Rank> lately_lost_;       // Gateways, during that search.
  std::optional<JobSearch> better_search_;  // While the gateway is of no use.
  std::optional<GatewayScout> scout_;       // While it is in doubt, and only asked about the job.
  ConnectionPtr gateway_;
  std::unique_ptr<GuestLink> link_;
  std::array<Descriptor, 4> parted_;  // The sockets to the last gateways.
  Duration gateway_ahead_{};          // See GatewayClock.
  Time gateway_since_;
  std::optional<Time> failed_at_;  // When a call last ended with no answer.
  size_t moves_ = 0;
  bool is_asked_to_move_ = false;
  bool holds_writes_ = false;    // Until it has moved.
  bool has_end_notice_ = false;  // It counts once the gateway, which may yet answer, has gone.
  std::optional<AwaitedEcho> awaited_echo_;
  Lateness lateness_;
  // Paces what is sent or answered whole. An echo confirms it, so a slow range does not close it.
  std::optional<Window> window_;
  std::deque<Window::Ticket> echoes_;
  uint64_t unconfirmed_ = 0;  // The bytes of small calls since the last echo.
  uint64_t small_bytes_ = 0;  // Of those that the gateway has.
  FailedPuts failed_puts_;
  BlockWindow large_window_;
  GuestLine small_;
  GuestLine large_;
  Time room_at_ = kNever;
  Time review_at_;
  Time flushed_at_;
  Time woke_at_;  // From the last pause.
  AnswerSizes answer_sizes_;
  uint64_t page_bytes_ = 0;  // The guess for a scan's next page.
  size_t waits_ = 0;
  absl::btree_map<CallId, Pending> pending_;
  absl::btree_set<std::pair<Time, CallId>> deadlines_;
  absl::btree_set<std::pair<Time, CallId>> short_deadlines_;  // Of those that asked for no wait.
  GuestWrites writes_;
  bool grant_asked_ = false;
  const GuestMark mark_{random_number()};
  ExposedSocket held_name_;  // From its first write, or its join.
  std::optional<Thin> thin_;
  Timer beat_{reactor_, [this] { beat(); }};
  Timer doubt_{reactor_, [this] { doubt_gateway(); }};
  Timer review_{reactor_, [this] { review(); }};
};

}  // namespace holdfast::core
