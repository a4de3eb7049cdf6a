#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "node/guest/thin_watch.h"
#include "protocol/flow/link_policy.h"
#include "protocol/peer/peer.h"
#include "protocol/storage/board.h"
#include "testing/sim/network/network.h"
#include "testing/sim/system_memory.h"

namespace holdfast::sim {

class Cluster;

// Gets nothing if the process died before it answered.
using Answer = std::function<void(std::optional<Outcome>)>;

struct Traffic {
  uint64_t messages_sent = 0;
  uint64_t messages_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  Span busy{};
};

// One life of one rank: a real Peer and a real LinkPolicy, driven as the TCP runtime drives them,
// with its own clock.
class Process final : Host, Transport, Sleeper {
 public:
  enum class State : uint8_t { kJoining, kLive, kKilled, kPoweredOff };

  Process(Cluster& cluster, uint32_t index, Rank rank, Site site, NodeId node, uint64_t seed);
  ~Process() override;
  void start(Member self, ViewPtr view, const Settings& settings);

  void call(Call call, Answer answer);
  void arrive(Packet& packet) { enqueue(&packet); }

  // From a thin rank, while this runs.
  ThinAnswer hear(const ThinBeat& beat);
  void part_with(const ThinBeat& last);

  void end(State how);
  void power_on();  // The node is back, so connections to this dead process are refused.
  void pause(bool clock_stops);
  void resume();  // Pauses may overlap; each needs its own resume.
  // Its pauses are waits for a processor, and its node's kernel says so. Programs outside the job
  // run for `by_others` of that time, and the job's other ranks for the rest.
  void starve(double by_others = 0) {
    is_starved_ = true;
    starved_by_others_ = by_others;
  }
  void slow_down(double factor) { slowdown_ = factor; }          // Multiplies its processor time.
  void count_as_stolen(double share) { stolen_share_ = share; }  // Its kernel says so.
  void set_clock_rate(double rate);
  void jump_clock(Span forward);
  [[nodiscard]] SystemMemory& memory() { return memory_; }
  Board* own_board() override { return board_ ? &*board_ : nullptr; }

  [[nodiscard]] uint32_t index() const { return index_; }
  [[nodiscard]] Address address() const;
  static uint32_t index_at(const Address& address);
  [[nodiscard]] Member member() const { return self_; }
  [[nodiscard]] Rank rank() const { return self_.rank; }
  [[nodiscard]] const Site& site() const { return site_; }
  [[nodiscard]] NodeId node() const { return node_; }  // Whose port it uses. Spares come last.
  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool live() const { return state_ == State::kLive; }
  [[nodiscard]] bool finished() const { return finished_; }  // It has called close or leave.
  [[nodiscard]] bool leaving() const;
  [[nodiscard]] bool failed() const { return failed_; }    // It leaves after an error.
  [[nodiscard]] bool must_go() const { return must_go_; }  // Even if the floor needs it.
  [[nodiscard]] bool dead() const { return state_ >= State::kKilled; }
  [[nodiscard]] bool powered() const { return state_ != State::kPoweredOff; }
  [[nodiscard]] bool paused() const { return pauses_ > 0; }
  [[nodiscard]] bool running() const { return live() && !paused(); }
  // How long it has existed without being paused. Deadlines are measured by this.
  [[nodiscard]] Span time_awake() const;
  [[nodiscard]] const Peer& peer() const { return *peer_; }  // While it is live.
  [[nodiscard]] Stats stats() const;
  [[nodiscard]] const Traffic& traffic() const { return traffic_; }
  [[nodiscard]] size_t most_sockets() const { return most_sockets_; }  // At once, so far.

  // For its sockets.
  [[nodiscard]] Network& network() const;
  [[nodiscard]] LinkPolicy& links() { return *links_; }
  [[nodiscard]] Time now() const { return now_; }  // By its own clock, when it last woke.
  [[nodiscard]] Instant busy_until() const { return busy_until_; }
  void set_deadline(Socket& socket, Time when);
  void count_sockets(int change) { most_sockets_ = std::max(most_sockets_, sockets_ += change); }
  // Spends the time to read or write a packet. The first of a waking on each `channel` costs more.
  void charge(uint32_t channel, size_t bytes);
  bool has_exited(Member who, const Address& address, ListenerId listener) override;

 private:
  struct Submission {
    CallId id;
    Span made;  // By time_awake().
    std::unique_ptr<Call> call;
  };
  using Input = std::variant<Packet*, Submission>;

  void send(Member to, const Address& address, Envelope&& envelope) override;
  void expedite(Member peer) override { links_->expedite(peer); }
  [[nodiscard]] LinkState link_to(Member peer) const override { return links_->state_of(peer); }
  [[nodiscard]] Time last_heard(Member peer) const override { return links_->last_heard(peer); }
  SentByPeer take_sent_packets() override { return links_->take_sent_packets(); }
  Activity activity(const Address& address) override;
  ProcessorUse processor_use() override;
  double stolen_share() override { return stolen_share_; }
  [[nodiscard]] const Board* board_of(Member mate) const override;
  [[nodiscard]] Duration offset_of_node_clock() const override;
  [[nodiscard]] bool is_kept_waiting(Member mate) const override;
  void complete(CallId call, Outcome&& outcome) override;
  void log(std::string_view line) override;
  [[nodiscard]] Duration least_round_trip() const override;
  Outcome snapshot(RangeId range, std::string_view description) override;
  [[nodiscard]] bool hosts_working_ranks() const override {
    return thin_watch_ && thin_watch_->hosts_working_ranks();
  }
  bool job_has_ended() override;
  bool put_on_record(const Thinning& thinning) override;
  bool put_on_record(const Lowering& lowering) override;
  std::optional<std::vector<Restart>> restarts_read() override;
  std::vector<Contact> contacts_on_record() override;
  [[nodiscard]] SpareMemory spare_memory() const override { return memory_.spare(); }

  StreamPtr dial(LinkId link, const Address& address) override;
  [[nodiscard]] size_t sockets_open() const override { return sockets_; }
  [[nodiscard]] size_t sockets_allowed() const override { return UINT32_MAX; }
  [[nodiscard]] bool is_short_of_memory() const override;

  void wake() override;
  void run();
  void run_on_shared_core();
  void take(Input&& input);
  void spend(Span cost) { busy_until_ += std::chrono::round<Span>(cost * slowdown_); }
  void spend_on(size_t bytes);  // Of one message or call.
  void receive(Packet& packet);
  void on_link_lost(Member peer, LinkLoss loss);
  void review_view();
  Time review_thin_ranks();
  void run_deadlines();
  void admit_submissions();
  void enqueue(Input&& input);
  void wake_by(Instant when);
  void interleave_inbox();
  [[nodiscard]] Span clock() const;
  void rebase_clock();

  Cluster& cluster_;
  Agenda& agenda_;
  uint32_t index_;
  Member self_;
  Site site_;
  NodeId node_;
  State state_ = State::kJoining;
  bool finished_ = false;
  bool leaving_ = false;
  bool failed_ = false;
  bool must_go_ = false;
  uint32_t pauses_ = 0;
  Dice dice_;
  std::vector<std::byte> board_memory_;  // Its mates can still read it once it has ended.
  std::optional<Board> board_;
  bool is_starved_ = false;
  double starved_by_others_ = 0;
  Span taken_by_others_{};
  double stolen_share_ = 0;
  std::unique_ptr<Peer> peer_;
  std::unique_ptr<LinkPolicy> links_;
  std::unique_ptr<ThinWatch> thin_watch_;
  Epoch epoch_;                    // The last that the cluster was told of,
  std::optional<Epoch> reviewed_;  // and the last that the links were.
  Time now_;
  size_t sockets_ = 0;
  size_t most_sockets_ = 0;
  std::vector<std::pair<Time, Socket*>> deadlines_;
  Instant short_of_memory_until_{};
  std::vector<Input> inbox_;
  size_t calls_in_inbox_ = 0;
  std::deque<Submission> submissions_;  // Those that have no place in it yet.
  Instant next_run_ = Instant::max();
  std::vector<Instant> alarms_;  // Wakings that are on the agenda, latest first.
  Instant busy_until_{};
  double slowdown_ = 1;
  Instant waits_for_core_until_{};
  Span waited_for_core_{};
  std::vector<uint32_t> exchanged_with_;  // The channels used in this waking.
  Traffic traffic_;
  SystemMemory memory_;

  Instant clock_set_at_{};
  Span clock_then_{};
  double clock_rate_ = 1;
  bool clock_stopped_ = false;
  Instant paused_at_{};
  Span time_paused_{};

  CallId next_call_ = 1;
  std::map<CallId, Answer> answers_;
  Stats last_stats_;
};

}  // namespace holdfast::sim
