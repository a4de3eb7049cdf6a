#include "node/rank/rank.h"

#include <fmt/format.h>

#include <filesystem>
#include <mutex>
#include <thread>

#include "base/block_pool.h"
#include "node/bootstrap/memory_shares.h"
#include "node/bootstrap/startup.h"
#include "node/directory/restart_notes.h"
#include "node/guest/gateway.h"
#include "node/guest/home_rank.h"
#include "node/guest/kept_results.h"
#include "node/guest/thin_places.h"
#include "node/guest/thin_watch.h"
#include "node/rank/end_notices.h"
#include "node/rank/node_boards.h"
#include "node/rank/record_keeper.h"
#include "node/rank/record_notes.h"
#include "node/rank/rendezvous_caller.h"
#include "node/runtime/activity_gauge.h"
#include "node/runtime/address.h"
#include "node/runtime/background_tasks.h"
#include "node/runtime/links.h"
#include "node/runtime/local_socket.h"
#include "node/runtime/loop_endpoint.h"
#include "node/runtime/process_state.h"
#include "node/runtime/processor_gauge.h"
#include "node/runtime/socket_table.h"
#include "protocol/kademlia/capacity.h"
#include "protocol/kademlia/walk_routes.h"
#include "protocol/membership/view/crew_image.h"
#include "protocol/peer/peer.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// How long a rank that shuts down waits for its peers to take its last messages.
constexpr Duration kShutdownWait = 500ms;
constexpr std::chrono::seconds kLastRecordWait = 20s;
constexpr Duration kTidyInterval = 1s;
constexpr Duration kNoticeSenderWait = 2 * kTidyInterval;
constexpr Duration kNoticeSenderPoll = 1ms;
// Each step of giving freed memory back is followed by a rest of so many times its length.
constexpr int kDrainRests = 4;
constexpr Duration kLongestDrainRest = 1ms;
// Enough for a few thousand small calls, even while repair overdraws the budget.
constexpr uint64_t kLeastRoom = uint64_t{1} << 20;

uint64_t own_memory_share(const View& view, Member self, std::span<const MemoryLimit> limits) {
  const std::vector<MemoryShare>& shares = view.plan().memory_shares;
  const MemoryShare& at_launch = shares.at(shares.size() == 1 ? 0 : self.rank.value);
  if (self.incarnation == Incarnation{}) return at_launch.bytes;
  const RankState& own = view.state(self.rank);
  uint32_t on_machine = 0;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    const RankState& other = view.state(rank);
    if (own.kernel != Kernel{} ? other.kernel == own.kernel : other.address.ip == own.address.ip) {
      ++on_machine;
    }
  }
  return share_after_restart(at_launch, limits, on_machine);
}

ThinWatch::Marks local_marks() {
  return {[](uint64_t nonce) { return is_marked_locally(local_name_of({nonce})); },
          [](uint64_t nonce) { return static_cast<bool>(mark_locally(local_name_of({nonce}))); }};
}

// What the job's record said. A background task fills it, as reading the file may block.
struct LastRecord {
  std::atomic<bool> ended = false;
  std::mutex mutex;
  std::vector<Contact> contacts;
};

// Connects a Peer to the network, the clock and the job's directory.
class RankMachine final : public Machine, private Host, private Links::Receiver {
 public:
  explicit RankMachine(RankConfig config) : config_(std::move(config)) {
    config_.log_later = [this](std::string_view line) { log(line); };
    ViewPtr view = start_up(config_, net_);
    layout_ = view->shared_layout();
    thread_name = name_of_rank_thread(launch());
    Settings settings = config_.settings;
    const size_t thin_places = places_for_thin_ranks(view->numbering(), self().rank);
    const size_t ceiling = LinkPolicy::ceiling_for(socket_allowance() - thin_places);
    settings.link_budget = std::min<size_t>(settings.link_budget, ceiling * 2 / 3);
    settings.spare_links =
        std::min<size_t>(settings.spare_links, ceiling * 7 / 8 - settings.link_budget);
    if (config_.has_default_budget) {
      settings.memory_budget =
          default_memory_budget(own_memory_share(*view, self(), config_.memory_limits));
    }
    kept_free_ = settings.memory_budget - for_user_data(settings.memory_budget);
    links_.emplace(
        reactor(), net_.identity,
        WalkRoutes::most_links(*layout_, config_.settings.link_budget, settings.spare_links),
        static_cast<Links::Receiver&>(*this), thin_places);
    boards_.emplace(reactor(), net_.identity, *view, settings.memory_budget);
    peer_.emplace(self(), std::move(view), settings, static_cast<Host&>(*this), reactor().tick(),
                  random_number());
    gateway_.tell_of_thin_ranks(thin_watch_.emplace(self(), config_.open_timeout, local_marks()));
    net_.identity.serving = true;
    net_.listener->on_connection = [this](ConnectionPtr got) { adopt(std::move(got)); };
    net_.listener->set_paused(false);
  }

  Reactor& reactor() { return net_.reactor; }
  [[nodiscard]] const Peer& peer() const { return *peer_; }
  [[nodiscard]] Member self() const { return net_.identity.self; }
  [[nodiscard]] LaunchId launch() const { return launch_of(net_.identity.secret); }
  [[nodiscard]] Recovery recovery_of(std::vector<Rank> dead) const {
    return recovery_on_record(config_.dir, net_.identity.secret, std::move(dead));
  }
  [[nodiscard]] JobRecord record(const View& view) const {
    return record_of(net_.identity.secret, view);
  }
  [[nodiscard]] const std::shared_ptr<const Layout>& layout() const { return layout_; }

  [[nodiscard]] bool awaits_notice_sender() const {
    return may_lack_shared_record() && end_notices_.awaits_sender(peer_->view());
  }

  void stop_within(Duration time) { stop_by_ = after(read_clock(), time); }

  [[nodiscard]] Intake intake() const override { return peer_->intake(); }
  [[nodiscard]] Value value_of_failed_put(std::string_view key) const override {
    return peer_->value_of_failed_put(key);
  }
  bool hears_nobody() override { return peer_->hears_nobody(); }
  void test_reach() override { peer_->test_reach(); }
  [[nodiscard]] bool is_in_doubt() const override { return peer_->is_in_doubt(); }
  void admit(const GuestLife& life) override { peer_->admit(life); }
  void set_time(Time now) override { peer_->set_time(now); }
  void submit(CallId id, Call&& call, Duration waited) override {
    if (call.op == Op::kHome) {
      const GuestPlace place = decode_value<GuestPlace>(call.value).value_or(GuestPlace{});
      return complete(id, {.value = encode_value(home_rank(peer_->view(), place))});
    }
    if (call.op == Op::kCrew) {
      return complete(id, {.value = crew_answers_.answer(peer_->view(), call.value)});
    }
    call.is_alone = call.is_alone || calls.has_small_share(id);
    peer_->submit(id, std::move(call), waited);
  }

  void cancel(CallId id) override { peer_->cancel(id); }
  [[nodiscard]] bool has_guest_vanished(uint64_t name) const override {
    return gateway_.has_guest_vanished(name);
  }

  // Calls share the part of the budget that stored data cannot take while they are under way: a
  // third each for small calls, for large ones and for guests' large values.
  [[nodiscard]] uint64_t room() const override {
    return std::max(std::min(peer_->free_budget(), kept_free_) / 3, kLeastRoom);
  }

  Time flush() override {
    gateway_.advance();
    Time due = peer_->flush();
    while (gateway_.advance()) due = peer_->flush();
    if (auto reports = thin_watch_->review(peer_->view(), reactor().now()); !reports.empty()) {
      peer_->report(std::move(reports));
      due = reactor().now();  // For the request to be sent.
    }
    due = std::min({due, gateway_.due(), thin_watch_->due()});
    links_->set_slack(peer_->slack());
    if (peer_->replaced()) gateway_.close();
    // A drained process may run on for long, and a guest that it answered would look no further.
    if (peer_->view().state(self().rank).is_drained_out()) net_.identity.serving = false;
    review_view();
    if (reactor().now() >= next_tidy_) {
      next_tidy_ = reactor().now() + kTidyInterval;
      release_idle_memory();
      if (!peer_->replaced() && !peer_->job_ended()) {
        boards_->review(peer_->view());
        keeper_.maintain(peer_->shared_view());
        if (may_lack_shared_record()) end_notices_.maintain(peer_->view());
        rendezvous_caller_.call(peer_->view(), [this] { return describe_launch(); });
      }
    }
    if (drain_.has_work() && reactor().now() >= next_drain_) {
      const Time began = read_clock();
      drain_.step();
      const Time ended = read_clock();
      next_drain_ = ended + std::min(kDrainRests * (ended - began), kLongestDrainRest);
    }
    return std::min(due, drain_.has_work() ? next_drain_ : next_tidy_ + kTidyInterval);
  }

  void on_thread_started() override { boards_->open(); }

  void stop(std::string_view failure) override {
    stopping_ = true;
    boards_->close();
    keeper_.leave_host();
    if (peer_->job_ended()) {
      keeper_.confirm_end(peer_->view());
      end_notices_.announce(peer_->view());
    }
    if (failure.empty()) {
      if (peer_->job_ended()) gateway_.announce_end();
      reactor().poll_all();
      reactor().run_until([&] { return links_->wind_down() && !reactor().has_work(); },
                          reactor().tick() + kShutdownWait);
    } else {
      log(fmt::format("rank {} has left the job after an internal error ({}); start it again",
                      config_.programs_rank().value, failure));
    }
    net_.listener.reset();
    gateway_.close();
    links_.reset();
    // The application may go on to remove the job's directory, or to start another job in it.
    const Duration usual = peer_->job_ended() ? kLastRecordWait : BackgroundTasks::kPatience;
    background_.finish(std::min(usual, stop_by_.load() - read_clock()));
  }

 private:
  void send(Member to, const Address& address, Envelope&& envelope) override {
    if (peer_) review_view();
    links_->send(to, address, std::move(envelope));
  }
  void expedite(Member peer) override { links_->expedite(peer); }
  [[nodiscard]] LinkState link_to(Member peer) const override { return links_->state_of(peer); }
  [[nodiscard]] Time last_heard(Member peer) const override { return links_->last_heard(peer); }
  SentByPeer take_sent_packets() override { return links_->take_sent_packets(); }
  Activity activity(const Address& address) override { return activity_.read(address); }
  ProcessorUse processor_use() override {
    return processors_.read([this] { return boards_->processes_on_machine(peer_->view()); });
  }
  double stolen_share() override { return processors_.stolen_share(); }
  Board* own_board() override { return boards_->own(); }
  [[nodiscard]] const Board* board_of(Member mate) const override { return boards_->of(mate); }
  [[nodiscard]] bool is_kept_waiting(Member mate) const override {
    return has_runnable_thread(boards_->process_of(mate));
  }
  void complete(CallId id, Outcome&& outcome) override { calls.complete(id, std::move(outcome)); }
  void foresee_timeout(CallId wait) override { calls.foresee_timeout(wait); }
  void foresee_part(CallId read, const AnswerPart& part) override {
    calls.foresee_part(read, part);
  }
  void log(std::string_view line) override {
    if (config_.log)
      background_.post([sink = config_.log, text = std::string(line)] { sink(text); });
  }
  [[nodiscard]] SaveStats save_stats() const override {
    return config_.save_stats ? config_.save_stats() : SaveStats{};
  }
  Outcome snapshot(RangeId range, std::string_view description) override {
    if (!config_.snapshot) return {.status = Status::kUnavailable};
    return config_.snapshot(*peer_, range, description);
  }

  [[nodiscard]] Duration least_round_trip() const override {
    return net_.reactor.least_round_trip();
  }
  [[nodiscard]] SpareMemory spare_memory() const override { return memory.spare(); }
  [[nodiscard]] bool hosts_working_ranks() const override {
    return thin_watch_ && thin_watch_->hosts_working_ranks();
  }
  bool job_has_ended() override {
    background_.post(
        [directory = Directory(config_.dir), secret = net_.identity.secret, record = record_] {
          auto job = directory.read_job();
          if (job && job->has_finished(secret)) record->ended = true;
          const std::lock_guard lock(record->mutex);
          if (job && job->secret == secret) record->contacts = std::move(job->contacts);
        });
    return record_->ended || end_notices_.has_heard(peer_->view());
  }
  std::vector<Contact> contacts_on_record() override {
    const std::lock_guard lock(record_->mutex);
    return record_->contacts;
  }
  bool put_on_record(const Thinning& thinning) override { return notes_.put_on_record(thinning); }
  bool put_on_record(const Lowering& lowering) override { return notes_.put_on_record(lowering); }
  void read_restarts() override { notes_.read_restarts(); }
  std::optional<std::vector<Restart>> restarts_read() override { return notes_.restarts_read(); }
  bool has_exited(Member /*who*/, const Address& address, ListenerId listener) override {
    return has_closed(listener, address);
  }

  void receive(Member from, Envelope&& envelope) override {
    if (!stopping_) peer_->receive(from, std::move(envelope));
  }
  [[nodiscard]] Value room_for(Member from, const Piece& piece) const override {
    return peer_->room_for(from, piece);
  }
  void link_lost(Member other, LinkLoss loss) override {
    if (!stopping_) peer_->link_lost(other, loss);
  }

  [[nodiscard]] bool may_lack_shared_record() const {
    return net_.rendezvous || config_.all_gather;
  }

  void review_view() {
    const View& view = peer_->view();
    if (std::exchange(reviewed_, view.epoch()) == view.epoch()) return;
    keeper_.review(view);
    if (config_.on_sealed_for_good && view.seals_for_good()) config_.on_sealed_for_good();
    if (config_.on_released && view.is_current(self()) &&
        view.state(self().rank).departure == Departure::kReleased) {
      background_.post(std::bind_front(std::exchange(config_.on_released, nullptr), launch().value,
                                       self().incarnation));
    }
    boards_->review(view);
    links_->on_view(view.suspended(), [&](Rank rank) { return view.member(rank); });
  }

  [[nodiscard]] Progress describe_launch() const {
    return {.stage = Progress::Stage::kLaunched,
            .trial = {launch().value},
            .contacts = record_of(net_.identity.secret, peer_->view()).contacts};
  }

  void adopt(ConnectionPtr connection) {
    const Purpose purpose = connection->purpose();
    if (purpose == Purpose::kGuest || purpose == Purpose::kStart) {
      if (!stopping_ && !peer_->replaced()) gateway_.adopt(std::move(connection), peer_->memory());
    } else if (purpose == Purpose::kEndNotice) {
      end_notices_.adopt(std::move(connection));
    } else if (purpose != Purpose::kProbe && connection->peer().rank.value < layout_->size()) {
      links_->adopt(std::move(connection));
    }
  }

  RankConfig config_;
  BackgroundTasks background_;
  Networking net_;
  std::shared_ptr<const Layout> layout_;
  std::optional<Links> links_;
  std::optional<NodeBoards> boards_;
  std::optional<Peer> peer_;
  std::optional<ThinWatch> thin_watch_;
  Gateway gateway_{*this,
                   net_.reactor,
                   net_.identity.self,
                   [this] { return peer_->replaced() || (has_stopped && !peer_->job_ended()); },
                   [this] { return peer_->job_ended(); },
                   [this] { return describe_launch(); },
                   [this]() -> const View& { return peer_->view(); }};
  RecordKeeper keeper_{config_, net_.identity, background_};
  RecordNotes notes_{config_, net_.identity, background_};
  RendezvousCaller rendezvous_caller_{net_};
  EndNotices end_notices_{net_};
  std::optional<Epoch> reviewed_;
  uint64_t kept_free_ = 0;
  Time next_tidy_;
  BlockPool::Drain drain_{BlockPool::shared(BlockPool::Use::kDense)};
  Time next_drain_;
  CrewAnswers crew_answers_;
  ActivityGauge activity_;
  ProcessorGauge processors_;
  std::shared_ptr<LastRecord> record_ = std::make_shared<LastRecord>();
  bool stopping_ = false;
  std::atomic<Time> stop_by_ = kNever;
};

class TcpRank final : public LoopEndpoint<LocalRank, RankMachine> {
 public:
  using LoopEndpoint::LoopEndpoint;

  // So that a cut right after `open` does not leave the rank without word of the job's end.
  void await_notice_sender() {
    for (const Time end = read_clock() + kNoticeSenderWait; read_clock() < end;) {
      bool awaits = false;
      loop().locked([&] { awaits = machine().awaits_notice_sender(); });
      if (!awaits) return;
      std::this_thread::sleep_for(kNoticeSenderPoll);
    }
  }

  void inspect(const std::function<void(const Peer&)>& look) override {
    loop().locked([&] { look(machine().peer()); });
  }
  void stop_within(Duration time) override { machine().stop_within(time); }
  std::vector<Rank> down_ranks() override {
    std::vector<Rank> down;
    inspect([&](const Peer& peer) { down = all_down_in(crew_image_of(peer.view())); });
    return down;
  }
  [[nodiscard]] std::shared_ptr<const Layout> layout() const override { return machine().layout(); }
  [[nodiscard]] Member self() const override { return machine().self(); }
  [[nodiscard]] LaunchId launch() const override { return machine().launch(); }
  [[nodiscard]] Recovery recovery_of(std::vector<Rank> dead) const override {
    return machine().recovery_of(std::move(dead));
  }
  JobRecord record() override {
    JobRecord record;
    inspect([&](const Peer& peer) { record = machine().record(peer.view()); });
    return record;
  }
};

}  // namespace

std::string name_of_rank_thread(LaunchId launch) {
  return fmt::format("holdfast:{:06x}", launch.value % (1 << 24));
}

std::unique_ptr<LocalRank> open_rank(RankConfig config) {
  // The application may change its working directory later.
  if (!config.dir.empty()) config.dir = std::filesystem::absolute(config.dir);
  auto rank = std::make_unique<TcpRank>(std::move(config));
  rank->await_notice_sender();
  return rank;
}

}  // namespace holdfast::core
