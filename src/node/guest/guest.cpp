#include "node/guest/guest.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>

#include "node/bootstrap/start_context.h"
#include "node/guest/home_rank.h"
#include "node/runtime/loop_endpoint.h"
#include "node/runtime/socket.h"
#include "node/runtime/socket_table.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

bool have_all_exited(const JobRecord& job) {
  return std::ranges::all_of(job.contacts, [&](const Contact& contact) {
    // No copy is given up on a guest's word, so where /proc hides the boot the host's name will do.
    if (contact.listener.stack == 0)
      return job.host == host_name() && is_vacant_here(contact.address);
    return has_closed(contact.listener, contact.address);
  });
}

bool takes_guests(const JobRecord& job) { return !job.finished && !job.is_of_other_release(); }

// A path that is missing would prove nothing, as its file system may only be away.
bool has_been_removed(const Descriptor& directory) {
  struct stat state {};
  return fstat(directory.get(), &state) == 0 ? state.st_nlink == 0 : errno == ESTALE;
}

}  // namespace

StoreReplaced::StoreReplaced(const std::string& dir)
    : StartError(fmt::format("this member was started for an earlier store in {:?}", dir)) {}

Guest::Guest(const GuestConfig& config)
    : directory_(config.dir.empty() ? "" : std::filesystem::absolute(config.dir)),
      node_(config.node),
      life_(config.life),
      follows_job_(config.follows_job) {
  const bool knows_job = config.thin && config.thin->job;
  if (config.dir.empty() && !knows_job)
    throw StartError("HOLDFAST_DIR is not set; set it to the job's directory");
  if (config.thin) {
    thin_.emplace(ThinBeat{
        .numbering = config.thin->numbering, .rank = config.thin->rank, .nonce = mark_.number});
    thin_->on_restoring = config.thin->on_restoring;
  }
  const Time deadline = after(reactor_.tick(), config.timeout);
  // An interruption must outlast the attempt that it ends.
  GuestConfig patient = config;
  if (config.interrupted) {
    patient.interrupted = [&config, seen = false]() mutable {
      return seen = seen || config.interrupted();
    };
  }
  if (knows_job) {
    job_ = *config.thin->job;
    has_chosen_job_ = true;
    find_home_gateway(patient, deadline);
  } else {
    await_job(patient, deadline);
  }
  if (config.launch && *config.launch != job_.launch().value) throw StoreReplaced(config.dir);
  has_chosen_job_ = true;
  if (config.through) {
    narrow_to(*config.through, config);
    find_first_gateway(config, std::max(deadline, reactor_.tick() + kGuestSilence));
  }
  if (Descriptor held = Descriptor::of_file(open_at(AT_FDCWD, directory_.path().c_str(), O_PATH)))
    held_directory_ = std::make_shared<const Descriptor>(std::move(held));
  attached_ = true;
}

// Ends with a gateway. The record on file may be that of an earlier job, finished or dead.
void Guest::await_job(const GuestConfig& config, Time deadline) {
  constexpr Duration kLongestPause = 2s;
  for (Duration pause = 10ms;; pause = std::min(pause * 5 / 4, kLongestPause)) {
    try {
      auto job = directory_.read_job();
      if (config.thin && !config.thin->may_join(job)) job.reset();
      if (!job) {
        throw StartError(
            fmt::format("no job has started in {:?}; set HOLDFAST_DIR to the directory that the "
                        "job's ranks use",
                        config.dir));
      }
      if (job->finished) throw StartError(fmt::format("the job in {:?} has finished", config.dir));
      if (job->is_of_other_release()) {
        throw StartError(
            fmt::format("the job in {:?} is of another version of Holdfast; use the same one here",
                        config.dir));
      }
      job_ = std::move(*job);
      return find_home_gateway(config, deadline);
    } catch (const StartError&) {
      review_.cancel();
      search_.reset();
      // That job may have ended just after it answered, and nothing of it holds for the next.
      has_end_notice_ = job_ended_ = false;
      if (thin_) thin_->end = {};
      const auto meeting = directory_.read_meeting();
      // The meeting goes once the record is there.
      const auto job = directory_.read_job();
      const bool is_starting = (meeting && meeting->failure.empty()) ||
                               (job && takes_guests(*job) && job->secret != job_.secret);
      if (reactor_.tick() >= deadline || !(config.awaits_start || is_starting)) throw;
    }
    wait_interruptibly(
        reactor_, [] { return false; }, std::min(reactor_.now() + pause, deadline),
        config.interrupted);
  }
}

void Guest::find_home_gateway(const GuestConfig& config, Time deadline) {
  find_first_gateway(config, deadline);
  if (config.through || config.node.empty()) return;
  move_home(config);
  if (!gateway_) find_first_gateway(config, std::max(deadline, reactor_.tick() + kGuestSilence));
}

// Calls through a rank of the guest's own node cross the network once less, and the two fail
// together. It leaves no gateway if that rank does not answer.
void Guest::move_home(const GuestConfig& config) {
  review_.cancel();
  link_.reset();
  Channel channel(std::move(gateway_));
  GuestPlace place = place_of_guest(config.node);
  if (thin_) place.thin = thin_->beat.rank;
  const std::optional<Outcome> answer = ask_gateway(
      reactor_, channel, {.op = Op::kHome, .value = encode_value(place)}, config.interrupted);
  const auto home = decode_value<std::optional<Contact>>(answer.value_or(Outcome{}).value);
  if (!home || !*home) return;
  JobRecord only = job_;
  only.contacts = {**home};
  search_.emplace(
      reactor_, only, Address{}, [this](ConnectionPtr got) { use(std::move(got)); }, pace());
  wait_interruptibly(
      reactor_, [&] { return has_search_ended(); }, reactor_.tick() + patience(),
      config.interrupted);
}

// A rank that answers ends the search, though it may hang up in the same moment.
bool Guest::has_search_ended() const { return !search_ || search_->all_refused(); }

void Guest::find_first_gateway(const GuestConfig& config, Time deadline) {
  // A thin rank may have found a dead job, and must look at the directory again for its own.
  if (thin_ && !has_chosen_job_) deadline = std::min(deadline, reactor_.tick() + kThinPatience);
  constexpr Duration kRestAfterHangUp = 10ms;
  while (!job_ended_) {
    search();
    wait_interruptibly(
        reactor_, [&] { return has_search_ended(); }, deadline, config.interrupted);
    if (gateway_) return;
    if (search_ || reactor_.now() >= deadline) break;
    wait_interruptibly(
        reactor_, [] { return false; }, reactor_.now() + kRestAfterHangUp, config.interrupted);
  }
  if (job_ended_) throw StartError(fmt::format("the job in {:?} has finished", config.dir));
  if (pinned_) {
    throw StartError(fmt::format("rank {} of the job in {:?} does not answer; choose another rank",
                                 config.through->value, config.dir));
  }
  throw StartError(
      fmt::format("cannot reach the job in {:?}: {}; check that it runs, on nodes that "
                  "this host can reach",
                  config.dir, search_ ? search_->describe_silence() : "its ranks hang up"));
}

void Guest::narrow_to(Rank rank, const GuestConfig& config) {
  review_.cancel();
  link_.reset();
  Channel channel(std::move(gateway_));
  const ViewPtr view =
      view_in(ask_gateway(reactor_, channel, {.op = Op::kView}, config.interrupted));
  if (!view)
    throw StartError(fmt::format("the job in {:?} does not answer; try again", config.dir));
  const uint32_t size = view->layout().size() + view->numbering().thin_ranks();
  if (rank.value >= size) {
    throw StartError(
        fmt::format("the job has no rank {}; its ranks are 0 to {}", rank.value, size - 1));
  }
  const Rank storer = view->numbering().in_store(rank.value);
  if (view->numbering().is_thin(storer))
    throw StartError(fmt::format("rank {} is thin; choose a rank that stores", rank.value));
  job_.contacts = {contact_of(*view, storer)};
  pinned_ = true;
}

void Guest::search() {
  search_.emplace(
      reactor_, take_places_to_search(), Address{},
      [this](ConnectionPtr got) { use(std::move(got)); }, pace());
  review_later();
}

// The contacts on record change as ranks die and restart. Refusals may come from a firewall, so
// they are no reason to stop dialing.
void Guest::review_search() {
  const bool is_idle = attached_ && pending_.empty() && (!beats() || job_ended_);
  if (is_idle && reactor_.now() >= idle_search_ends_) return search_.reset();
  review_later();
  if (!search_) return;
  bool starts_again = attached_ && search_->all_refused();
  if (beats() && reactor_.now() >= thin_->tries_mates_until) starts_again = true;
  if (const auto news = is_time_to_read_record() ? take_news() : nullptr) {
    if (attached_ && has_job_ended(*news)) {
      if (thin_) note_end_on_record(*news);
      return end_all_calls();
    }
    if (take_contacts(*news)) starts_again = true;
  }
  if (starts_again) search();
}

void Guest::end_all_calls() {
  job_ended_ = true;
  search_.reset();
  for (const CallId id : pending_ids()) give_up(id);
  if (thin_) end_thin_calls();
}

// Returns what the last read has shown, if it has ended, and then begins the next.
std::shared_ptr<Guest::RecordNews> Guest::take_news() {
  std::shared_ptr<RecordNews> news;
  if (news_ && news_->has_come) news = std::exchange(news_, nullptr);
  // A read that a background task has dropped is no longer shared.
  if (!news_ || (news_.use_count() == 1 && !news_->has_come)) read_record();
  return news;
}

// Returns whether they have changed. Until a rank has answered, the guest is for whichever job runs
// in the directory.
bool Guest::take_contacts(const RecordNews& news) {
  const bool is_wanted = news.job && (news.job->secret == job_.secret ||
                                      (!has_chosen_job_ && !thin_ && takes_guests(*news.job)));
  if (!is_wanted || pinned_ || *news.job == job_) return false;
  job_ = *news.job;
  return true;
}

void Guest::read_record() {
  news_ = std::make_shared<RecordNews>();
  background_.post([directory = directory_, held = held_directory_, news = news_]() mutable {
    news->is_directory_removed = held && has_been_removed(*held);
    news->job = directory.read_job();
    if (!news->job && held) {
      directory = Directory(fmt::format("/proc/self/fd/{}", held->get()));
      news->job = directory.read_job();
      std::error_code ignored;
      news->is_record_removed =
          !news->job && std::filesystem::is_directory(directory.path(), ignored);
    }
    if (!news->job && !held) news->is_record_removed = true;  // It never had a directory.
    // Ranks that replace the listed ones change the record, so it must stay the same throughout.
    news->have_all_exited =
        news->job && have_all_exited(*news->job) && directory.read_job() == news->job;
    news->has_come = true;
  });
}

// A job that was killed has not finished, but its ranks refuse and its record goes no further. If
// only the listed ranks of a larger job have died, the others need a moment to write a new one.
bool Guest::has_job_ended(const RecordNews& news) {
  constexpr Duration kNewRecordTime = 10s;
  unrecorded_since_ = news.is_record_removed ? std::min(unrecorded_since_, reactor_.now()) : kNever;
  if (!news.job) {
    const bool stays_unrecorded =
        news.is_record_removed && reactor_.now() - unrecorded_since_ >= kTimeToRestoreRecord;
    return (news.is_directory_removed || stays_unrecorded) && !pinned_ && search_->all_refused();
  }
  if (news.job->has_finished(job_.secret)) return true;
  if (news.job->secret != job_.secret) return search_->all_refused();
  const bool is_unchanged = *news.job == job_ || pinned_;
  exited_since_ =
      news.have_all_exited && is_unchanged ? std::min(exited_since_, reactor_.now()) : kNever;
  const bool lists_all = news.job->contacts.size() < kMaxContacts;
  return exited_since_ != kNever && (lists_all || reactor_.now() - exited_since_ >= kNewRecordTime);
}

void Guest::use(ConnectionPtr gateway) {
  search_.reset();
  news_.reset();
  exited_since_ = unrecorded_since_ = kNever;
  gateway_ = std::move(gateway);
  gateway_since_ = reactor_.now();
  gateway_->on.ended = [this](Ending) { on_gateway_ended(); };
  gateway_->on.packet = [this](Packet&& packet) { on_packet(std::move(packet)); };
  link_ = std::make_unique<GuestLink>(reactor_, *gateway_, GuestLink::End::kGuest);
  link_->ask_to_read(node_);
  // A small start: the writes that a stopped gateway has been sent end unknown.
  window_.emplace(/*ranks_per_node=*/4, /*crossings=*/4, lateness_, reactor_.now(),
                  link_->make_bases());
  echoes_.clear();
  unconfirmed_ = 0;
  awaited_echo_.reset();
  on_thin_gateway_changed();
  for (const auto& [id, pending] : pending_) {
    line(pending.call.value.large()).push(id, pending.call.is_alone);
  }
}

void Guest::on_packet(Packet&& packet) {
  if (auto* answer = std::get_if<GuestOutcome>(&packet)) {
    on_answer(std::move(*answer));
  } else if (auto* envelope = std::get_if<Envelope>(&packet)) {
    link_->on(std::move(*envelope));
  } else if (const auto* piece = std::get_if<PieceAt>(&packet)) {
    link_->on(*piece);
  } else if (const auto* part = std::get_if<GuestPart>(&packet)) {
    pull_part(*part);
  } else if (const auto* held = std::get_if<GuestHeld>(&packet)) {
    on_held(held->number);
  } else if (const auto* not_yet = std::get_if<GuestNotYet>(&packet)) {
    const auto found = pending_.find(not_yet->number);
    if (found != pending_.end()) found->second.has_heard_not_yet = true;
  } else if (const auto* echo = std::get_if<Echo>(&packet)) {
    on_echo(*echo);
  } else if (const auto* clock = std::get_if<GatewayClock>(&packet)) {
    gateway_ahead_ = clock->now - reactor_.now().time_since_epoch();
    gateway_->send(*clock);
  } else if (const auto* grant = std::get_if<WriteIdGrant>(&packet)) {
    writes_.take(*grant);
    grant_asked_ = false;
  } else if (auto* verdict = std::get_if<ThinAnswer>(&packet)) {
    if (thin_) on_thin_answer(std::move(*verdict));
  } else if (std::holds_alternative<GuestMove>(packet)) {
    is_asked_to_move_ = true;
  } else if (std::holds_alternative<EndNotice>(packet)) {
    has_end_notice_ = true;
    if (thin_) thin_->end.cause = ThinEnd::Cause::kClosed;
  }
}

void Guest::on_echo(const Echo& echo) {
  if (thin_) trust_gateway();
  const bool is_useless = echo.is_cut_off || (echo.is_in_doubt && is_ill_served());
  is_useless ? seek_better_gateway() : better_search_.reset();
  if (echo.is_cut_off || echo.is_in_doubt) send_scout();
  if (echoes_.empty()) return;
  window_->on_answer(echoes_.front(), reactor_.now());
  echoes_.pop_front();
}

// A gateway in doubt may serve well, and all may be in doubt. A move leaves writes unknown, so it
// takes a call that has failed or is overdue, and each gateway gets the time for one call.
bool Guest::is_ill_served() const {
  const Time overdue = reactor_.now() - kCallDeadline;
  if (gateway_since_ > overdue) return false;
  return failed_at_ > overdue || (!pending_.empty() && pending_.begin()->second.began <= overdue);
}

// Even an idle guest needs a rank, to hear of the job's end once the record may be gone. It looks
// only briefly, and gives up once it has lost the same rank twice, as when all turn it away.
void Guest::on_gateway_ended() {
  if (reactor_.now() >= idle_search_ends_) lately_lost_.clear();
  const bool is_new_loss = lately_lost_.insert(gateway_->peer().rank).second;
  const bool may_search = attached_ && !pinned_ && !is_asked_to_move_ && is_new_loss;
  lose_gateway();
  if (!may_search || job_ended_ || search_) return;
  idle_search_ends_ = reactor_.now() + kGuestSilence;
  search();
}

void Guest::lose_gateway() {
  for (Contact& contact : job_.contacts) {
    if (contact.rank == gateway_->peer().rank) contact.up = false;  // It is then tried last.
  }
  better_search_.reset();
  scout_.reset();
  news_.reset();
  writes_.drop_grant();
  grant_asked_ = false;
  recall_calls();
  link_.reset();
  if (gateway_->is_open()) {
    gateway_->on.ended = nullptr;
    // Or the gateway would take this guest for crashed.
    parted_.at(moves_++ % parted_.size()) = gateway_->part_with(GuestMove{});
  }
  gateway_.reset();
  is_asked_to_move_ = false;
  on_thin_gateway_changed();
  if (has_end_notice_) return end_all_calls();
  if (!pending_.empty()) search();
}

// Other calls are sent again through the next gateway, so the move costs no outcome. New writes
// wait for the move, or a busy guest would never make it, but not behind a write that may take
// long.
void Guest::move_if_asked() {
  holds_writes_ = false;
  if (!gateway_ || !is_asked_to_move_) return;
  bool has_writes_under_way = false;
  for (const auto& [id, pending] : pending_) {
    if (!may_have_happened(id)) continue;
    if (is_patient(pending.call.retry_for) || pending.flight.is_held) return;
    has_writes_under_way = true;
  }
  holds_writes_ = has_writes_under_way;
  if (!has_writes_under_way) lose_gateway();
}

// A paused gateway keeps its connection, so only an echo shows that it is gone. It cannot answer
// one that is still advancing behind the guest's own bytes.
void Guest::watch_gateway() {
  if (pending_.empty()) {
    // One more turn takes the last answer out of the socket. An exit is then a close, which the
    // gateway can tell from a cut however long the guest has been idle.
    if (reactor_.now() < gateway_->last_heard() + kReviewInterval) review_later();
    better_search_.reset();
    return awaited_echo_.reset();
  }
  review_later();
  const uint64_t acknowledged = gateway_->acknowledged_bytes();
  if (!awaited_echo_ || gateway_->last_heard() > awaited_echo_->since) {
    send_echo();
    awaited_echo_ = {reactor_.now(), gateway_->given_bytes(), acknowledged};
    if (beats()) doubt_.set_after(thin_->late_after);
  } else if (acknowledged > awaited_echo_->acknowledged && acknowledged < awaited_echo_->end) {
    awaited_echo_ = {reactor_.now(), awaited_echo_->end, acknowledged};
  } else if (reactor_.now() - awaited_echo_->since >= patience() && !pinned_) {
    lose_gateway();
  }
}

// The gateway is kept until another rank answers.
void Guest::seek_better_gateway() {
  const auto needs_job = [](const auto& entry) { return entry.second.call.op <= Op::kSnapshot; };
  if (pinned_ || std::ranges::none_of(pending_, needs_job)) return;
  const std::shared_ptr<RecordNews> news = take_news();
  const bool has_others = news && take_contacts(*news);
  if (!has_others && better_search_ && !better_search_->all_refused()) return;
  better_search_.emplace(
      reactor_, other_ranks(), Address{},
      [this](ConnectionPtr got) {
        lose_gateway();
        use(std::move(got));
      },
      pace());
}

bool Guest::only_watches() const {
  return std::ranges::all_of(pending_, [](const auto& entry) {
    return entry.second.call.op >= Op::kStats && entry.second.call.op <= Op::kLocate;
  });
}

// A gateway in doubt may be all that is left, so questions about the job leave it only for a rank
// that is known to be better.
void Guest::send_scout() {
  if (!follows_job_ || pinned_ || (scout_ && !scout_->is_over()) || !only_watches()) return;
  if (const std::shared_ptr<RecordNews> news = take_news()) take_contacts(*news);
  scout_.emplace(reactor_, other_ranks());
}

void Guest::follow_scout() {
  ConnectionPtr sound = scout_ ? scout_->take() : nullptr;
  if (!sound || has_end_notice_ || !only_watches()) return;
  lose_gateway();
  use(std::move(sound));
}

JobRecord Guest::other_ranks() const {
  JobRecord others = job_;
  std::erase_if(others.contacts,
                [&](const Contact& contact) { return contact.rank == gateway_->peer().rank; });
  return others;
}

std::vector<CallId> Guest::pending_ids() const {
  std::vector<CallId> ids;
  for (const auto& [id, pending] : pending_) ids.push_back(id);
  return ids;
}

void Guest::stop(std::string_view /*failure*/) {
  search_.reset();
  better_search_.reset();
  scout_.reset();
  link_.reset();
  if (gateway_ && gateway_->is_open() && gateway_->queued_bytes() == 0)
    gateway_->send_last(GuestClose{});
  gateway_.reset();
  beat_.cancel();
  doubt_.cancel();
  if (thin_) thin_->scout.reset();
  if (thin_) held_name_ = {};  // The process may run on, but the rank has ended.
}

std::unique_ptr<Endpoint> attach(const GuestConfig& config) {
  return std::make_unique<LoopEndpoint<Endpoint, Guest>>(config);
}

bool has_job_died_here(const std::string& dir) {
  const std::optional<JobRecord> job = Directory(dir).read_job();
  return job && job->contacts.size() < kMaxContacts && have_all_exited(*job);
}

bool job_answers(const std::string& dir) {
  try {
    const std::optional<JobRecord> job = Directory(dir).read_job();
    if (job && job->is_of_other_release()) return !job->finished && !is_proved_dead(*job);
    return attach(dir) != nullptr;
  } catch (const StartError&) {
    return false;
  }
}

}  // namespace holdfast::core
