#include "testing/sim/process.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "protocol/kademlia/walk_routes.h"
#include "testing/sim/cluster.h"
#include "wire/frame.h"

namespace holdfast::sim {
namespace {

// A protocol that asks to be woken at once, again and again, still lets the world go on.
constexpr Span kShortestSleep = 1us;
constexpr Duration kTimeToOpen = 10s;  // For a thin rank.
constexpr Span kShortage = 1s;
// As in the runtime, a flood of calls takes turns with the sockets.
constexpr size_t kMostCallsInInbox = 512;

}  // namespace

Process::Process(Cluster& cluster, uint32_t index, Rank rank, Site site, NodeId node, uint64_t seed)
    : cluster_(cluster),
      agenda_(cluster.agenda()),
      index_(index),
      self_{rank},
      site_(std::move(site)),
      node_(node),
      dice_(seed),
      clock_set_at_(agenda_.now()),
      clock_then_(1h + dice_.up_to(1000h)) {}

// The other processes may be gone already, so its connections end in silence.
Process::~Process() {
  state_ = State::kPoweredOff;
  links_.reset();
}

void Process::start(Member self, ViewPtr view, const Settings& settings) {
  self_ = self;
  state_ = State::kLive;
  epoch_ = view->epoch();
  const Time now(std::chrono::floor<Duration>(clock()));
  if (has_walks(cluster_.layout()) && cluster_.model().board_bytes > 0) {
    board_memory_.resize(cluster_.model().board_bytes);
    board_.emplace(board_memory_).life() = 1;
  }
  peer_ = std::make_unique<Peer>(self, std::move(view), settings, static_cast<Host&>(*this), now,
                                 dice_.next());
  links_ = std::make_unique<LinkPolicy>(
      self, WalkRoutes::most_links(cluster_.layout(), settings.link_budget, settings.spare_links),
      static_cast<Transport&>(*this),
      [this](Member peer, LinkLoss loss) { on_link_lost(peer, loss); });
  if (peer_->view().numbering().has_thin_ranks()) {
    thin_watch_ = std::make_unique<ThinWatch>(
        self, kTimeToOpen,
        ThinWatch::Marks{
            [this](uint64_t nonce) { return cluster_.node_that_holds(nonce) == node_; },
            [this](uint64_t nonce) { return !cluster_.node_that_holds(nonce); }});
  }
  wake_by(agenda_.now() + dice_.up_to(1ms));
}

ThinAnswer Process::hear(const ThinBeat& beat) {
  wake_by(std::max(busy_until_, agenda_.now()));
  return thin_watch_->on_beat(peer_->view(), beat, Time(std::chrono::floor<Duration>(clock())));
}

void Process::part_with(const ThinBeat& last) {
  wake_by(std::max(busy_until_, agenda_.now()));
  thin_watch_->on_parted(last, Time(std::chrono::floor<Duration>(clock())));
}

Time Process::review_thin_ranks() {
  std::vector<ThinState> reports = thin_watch_->review(peer_->view(), now_);
  if (reports.empty()) return thin_watch_->due();
  peer_->report(std::move(reports));
  return now_;
}

Address Process::address() const {
  Address address{.port = 1};
  std::memcpy(address.ip.data(), &index_, sizeof(index_));
  return address;
}

Activity Process::activity(const Address& /*address*/) {
  Activity activity = network().activity_of(node_);
  activity.clock_us = stamp_of(now_);
  activity.ran_us = traffic_.busy / 1us;
  activity.queued_us = (waited_for_core_ + (is_starved_ ? time_paused_ : Span{})) / 1us;
  return activity;
}

ProcessorUse Process::processor_use() {
  return {
      .scope = 1, .all = stamp_of(now_), .programs = static_cast<uint64_t>(taken_by_others_ / 1us)};
}

bool Process::is_kept_waiting(Member mate) const {
  const Process* other = cluster_.find(mate);
  return other != nullptr && other->is_starved_ && other->paused();
}

const Board* Process::board_of(Member mate) const {
  if (!peer_->view().is_current(mate)) return nullptr;
  const Process& other = cluster_.processes()[index_at(peer_->view().state(mate.rank).address)];
  return other.board_ && other.site_.node == site_.node ? &*other.board_ : nullptr;
}

// Each process has a clock of its own here, while the ranks of a real node share one.
Duration Process::offset_of_node_clock() const {
  return std::chrono::floor<Duration>(1h + (agenda_.now() - Instant{})) - now_.time_since_epoch();
}

uint32_t Process::index_at(const Address& address) {
  uint32_t index = 0;
  std::memcpy(&index, address.ip.data(), sizeof(index));
  return index;
}

bool Process::leaving() const {
  const View& view = cluster_.view();
  return leaving_ || (view.is_current(member()) && view.state(rank()).drained);
}

void Process::call(Call call, Answer answer) {
  if (dead()) return agenda_.after({}, [answer = std::move(answer)] { answer(std::nullopt); });
  finished_ = finished_ || call.op >= Op::kClose;
  leaving_ = leaving_ || call.op == Op::kLeave;
  must_go_ = must_go_ || (call.op == Op::kLeave && call.argument != 0);
  failed_ = failed_ || (call.op == Op::kLeave && call.argument == kAfterError);
  if (call.op >= Op::kClose) {
    answer = [this, answer = std::move(answer)](std::optional<Outcome> outcome) {
      if (live() && outcome && outcome->status != Status::kTimeout) {
        for (Observer* observer : cluster_.observers()) observer->on_way_out(*this);
      }
      answer(std::move(outcome));
    };
  }
  answers_.emplace(next_call_, std::move(answer));
  submissions_.push_back({next_call_++, time_awake(), std::make_unique<Call>(std::move(call))});
  admit_submissions();
}

void Process::admit_submissions() {
  for (; !submissions_.empty() && calls_in_inbox_ < kMostCallsInInbox; ++calls_in_inbox_) {
    enqueue(std::move(submissions_.front()));
    submissions_.pop_front();
  }
}

Network& Process::network() const { return cluster_.network(); }

Stats Process::stats() const {
  if (!peer_) return last_stats_;
  Stats stats = peer_->stats();
  for (const auto& [name, count] : links_->events()) stats.events.emplace_back(name, count);
  return stats;
}

void Process::enqueue(Input&& input) {
  inbox_.push_back(std::move(input));
  const Span delay = cluster_.model().wake_delay;
  wake_by(std::max(busy_until_, agenda_.now() + dice_.up_to(delay)));
}

// The agenda cannot forget an event, so a waking is added only if none comes earlier.
void Process::wake_by(Instant when) {
  next_run_ = std::min(next_run_, when);
  if (!running() || next_run_ == Instant::max()) return;
  if (!alarms_.empty() && alarms_.back() <= next_run_) return;
  alarms_.push_back(next_run_);
  agenda_.wake_at(next_run_, *this);
}

void Process::wake() {
  alarms_.pop_back();
  if (running() && next_run_ <= agenda_.now()) {
    cluster_.model().one_core_a_node ? run_on_shared_core() : run();
  }
  wake_by(next_run_);
}

void Process::run_on_shared_core() {
  const Instant free_at = cluster_.core_free_at(node_);
  if (free_at > agenda_.now()) {
    waited_for_core_ +=
        free_at - std::max(agenda_.now(), std::exchange(waits_for_core_until_, free_at));
    next_run_ = free_at;
    return;
  }
  run();
  cluster_.core_free_at(node_) = busy_until_;
}

void Process::run() {
  const Model& model = cluster_.model();
  const Span clock_now = clock();
  busy_until_ = agenda_.now();
  spend(model.wake_cost);
  next_run_ = Instant::max();
  exchanged_with_.clear();
  memory_.review(*peer_);

  now_ = Time(std::chrono::floor<Duration>(clock_now));
  peer_->set_time(now_);
  links_->set_time(now_);
  const size_t count = std::min(inbox_.size(), model.inputs_per_waking);
  for (size_t next = 0; next < count; ++next) take(std::move(inbox_[next]));
  inbox_.erase(inbox_.begin(), inbox_.begin() + static_cast<ptrdiff_t>(count));
  run_deadlines();
  links_->run_timers();
  Time due = peer_->flush();
  if (thin_watch_) due = std::min(due, review_thin_ranks());
  review_view();
  network().flush();
  links_->set_slack(peer_->slack());
  due = std::min(due, links_->next_due());
  for (const auto& [when, socket] : deadlines_) due = std::min(due, when);
  traffic_.busy += busy_until_ - agenda_.now();

  if (due != kNever) {
    const auto sleep = std::chrono::ceil<Span>((due.time_since_epoch() - clock_now) / clock_rate_);
    next_run_ = std::max(busy_until_, agenda_.now() + std::max(sleep, kShortestSleep));
  }
  admit_submissions();
  if (!inbox_.empty()) next_run_ = busy_until_;
  if (const Epoch epoch = peer_->view().epoch(); epoch != epoch_) {
    epoch_ = epoch;
    cluster_.on_view(*this);
  }
  if (peer_->job_ended()) cluster_.note_end(*this);
}

void Process::take(Input&& input) {
  if (auto* submission = std::get_if<Submission>(&input)) {
    --calls_in_inbox_;
    spend_on(submission->call->value.size());
    memory_.admit(*submission->call);
    const auto waited = std::chrono::floor<Duration>(time_awake() - submission->made);
    return peer_->submit(submission->id, std::move(*submission->call), waited);
  }
  Packet& packet = *std::get<Packet*>(input);
  Socket& socket = packet.from->other();
  // A message that was set aside has left its connection behind.
  const bool stray = packet.signal == Signal::kMessage && !packet.in_order;
  if (!stray && socket.is_gone()) return network().bounce(packet);
  charge(socket.number() * 2, packet.bytes);
  if (!stray) socket.read(packet.signal, packet.bytes);
  if (packet.signal == Signal::kMessage) receive(packet);
  network().recycle(packet);
}

void Process::receive(Packet& packet) {
  ++traffic_.messages_received;
  traffic_.bytes_received += packet.bytes;
  const Member from = packet.from->process().member();
  for (Observer* observer : cluster_.observers()) {
    observer->on_receive(*this, from, packet.envelope);
  }
  memory_.admit(packet.envelope);
  peer_->receive(from, std::move(packet.envelope));
}

void Process::on_link_lost(Member peer, LinkLoss loss) {
  cluster_.note(*this, fmt::format("link to {}.{} {}", peer.rank.value, peer.incarnation.value,
                                   loss == LinkLoss::kRefused  ? "refused"
                                   : loss == LinkLoss::kBroken ? "broken"
                                                               : "full"));
  peer_->link_lost(peer, loss);
}

void Process::review_view() {
  const View& view = peer_->view();
  if (std::exchange(reviewed_, view.epoch()) == view.epoch()) return;
  links_->on_view(view.suspended(), [&](Rank rank) { return view.member(rank); });
}

StreamPtr Process::dial(LinkId link, const Address& address) {
  Socket& socket = network().connect(*this, cluster_.processes()[index_at(address)], link);
  socket.dial();
  return StreamPtr(&socket);
}

bool Process::is_short_of_memory() const {
  return memory_.spare().critical || agenda_.now() < short_of_memory_until_;
}

void Process::set_deadline(Socket& socket, Time when) {
  std::erase_if(deadlines_, [&](const auto& entry) { return entry.second == &socket; });
  if (when != kNever) deadlines_.emplace_back(when, &socket);
}

// Each socket moves or drops its deadline, and may change those of others.
void Process::run_deadlines() {
  const auto first_due = [this] {
    return std::ranges::find_if(deadlines_, [&](const auto& entry) { return entry.first <= now_; });
  };
  for (auto due = first_due(); due != deadlines_.end(); due = first_due()) {
    due->second->on_deadline();
  }
}

void Process::spend_on(size_t bytes) {
  const Model& model = cluster_.model();
  const Span copying(static_cast<int64_t>(static_cast<double>(bytes) * model.nanoseconds_per_byte));
  spend(model.message_cost);
  // The runtime moves a large value in slices, between other work.
  (bytes < kLargeValueBytes ? busy_until_ : traffic_.busy) += copying;
}

void Process::charge(uint32_t channel, size_t bytes) {
  const Model& model = cluster_.model();
  spend_on(bytes);
  if (model.packet_cost == Span{} || std::ranges::count(exchanged_with_, channel) > 0) return;
  exchanged_with_.push_back(channel);
  spend(model.packet_cost);
}

void Process::send(Member to, const Address& address, Envelope&& envelope) {
  const auto show = [&](Member receiver, const Envelope& sent) {
    for (Observer* observer : cluster_.observers()) observer->on_send(*this, receiver, sent);
  };
  // The checkers judge a message on a detour as they would without it.
  const auto* forwarded = std::get_if<Forwarded>(&envelope.message);
  const std::optional<Message> own = forwarded != nullptr && forwarded->from == self_
                                         ? repacked<Message>(forwarded->message)
                                         : std::nullopt;
  own ? show(forwarded->to, {forwarded->epoch, *own}) : show(to, envelope);
  const size_t bytes = encoded_size(envelope) + sizeof(FrameHeader);
  if (cluster_.model().through_codec) {
    std::optional<Envelope> decoded = decode<Envelope>(encode(envelope));
    if (!decoded) throw Violation("codec", "a message that was sent cannot be decoded");
    envelope = std::move(*decoded);
  }
  ++traffic_.messages_sent;
  traffic_.bytes_sent += bytes;
  if (network().draw_shortage()) short_of_memory_until_ = agenda_.now() + kShortage;
  review_view();
  links_->send(to, address, std::move(envelope));
}

void Process::complete(CallId call, Outcome&& outcome) {
  auto entry = answers_.extract(call);
  if (!entry) throw Violation("completion", "a call was answered twice");
  agenda_.after(busy_until_ - agenda_.now(),
                [answer = std::move(entry.mapped()), outcome = std::move(outcome)]() mutable {
                  answer(std::move(outcome));
                });
}

Duration Process::least_round_trip() const {
  return std::chrono::ceil<Duration>(2 * cluster_.model().latency);
}

void Process::log(std::string_view line) { cluster_.note(*this, line); }

bool Process::job_has_ended() { return cluster_.ended(); }

std::optional<std::vector<Restart>> Process::restarts_read() { return cluster_.restarts(); }

bool Process::put_on_record(const Thinning& thinning) {
  cluster_.note_thinning(thinning);
  return true;
}

bool Process::put_on_record(const Lowering& lowering) {
  cluster_.note_lowering(lowering);
  return true;
}

std::vector<Contact> Process::contacts_on_record() {
  const View& view = cluster_.view();
  std::vector<Contact> contacts;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    const RankState& state = view.state(rank);
    if (view.is_up(rank)) contacts.push_back({rank, state.address, true, state.incarnation});
  }
  return contacts;
}

bool Process::has_exited(Member /*who*/, const Address& address, ListenerId /*listener*/) {
  const Process& other = cluster_.processes()[index_at(address)];
  return other.dead() && other.powered() &&
         (cluster_.model().one_machine || other.site().node == site_.node);
}

Outcome Process::snapshot(RangeId /*range*/, std::string_view /*description*/) {
  return {.status = Status::kInvalid};  // There is no file system here.
}

void Process::end(State how) {
  if (dead()) return;
  state_ = how;
  if (board_) board_->life() = 0;
  last_stats_ = stats();
  peer_.reset();
  links_.reset();
  submissions_.clear();
  for (Input& input : std::exchange(inbox_, {})) {
    auto* packet = std::get_if<Packet*>(&input);
    if (packet != nullptr) powered() ? network().bounce(**packet) : network().recycle(**packet);
  }
  for (auto& [id, answer] : std::exchange(answers_, {})) call({}, std::move(answer));
}

void Process::power_on() {
  if (!powered()) state_ = State::kKilled;
}

void Process::pause(bool clock_stops) {
  if (pauses_++ > 0) return;
  rebase_clock();
  clock_stopped_ = clock_stops;
  paused_at_ = agenda_.now();
}

void Process::resume() {
  if (--pauses_ > 0) return;
  rebase_clock();
  clock_stopped_ = false;
  time_paused_ += agenda_.now() - paused_at_;
  taken_by_others_ += std::chrono::floor<Span>((agenda_.now() - paused_at_) * starved_by_others_);
  interleave_inbox();
  wake_by(agenda_.now());
}

// A process that wakes reads its sockets one by one, not in the order that their contents arrived.
void Process::interleave_inbox() {
  const uint64_t salt = dice_.next();
  const auto place = [salt](const Input& input) {
    const auto* packet = std::get_if<Packet*>(&input);
    const uint64_t source = packet == nullptr ? 0 : (*packet)->from->number() + 1;
    return harness::Random::mix(salt + source);
  };
  std::ranges::stable_sort(inbox_, {}, place);
}

Span Process::time_awake() const { return (paused() ? paused_at_ : agenda_.now()) - time_paused_; }

Span Process::clock() const {
  if (clock_stopped_) return clock_then_;
  return clock_then_ + std::chrono::floor<Span>((agenda_.now() - clock_set_at_) * clock_rate_);
}

void Process::rebase_clock() {
  clock_then_ = clock();
  clock_set_at_ = agenda_.now();
}

void Process::set_clock_rate(double rate) {
  rebase_clock();
  clock_rate_ = rate;
  wake_by(agenda_.now());
}

void Process::jump_clock(Span forward) {
  clock_then_ += forward;
  wake_by(agenda_.now());
}

}  // namespace holdfast::sim
