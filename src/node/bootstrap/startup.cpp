#include "node/bootstrap/startup.h"

#include <fmt/format.h>

#include "node/bootstrap/all_gather.h"
#include "node/bootstrap/bootstrap_member.h"
#include "node/bootstrap/bootstrap_root.h"
#include "node/bootstrap/rejoining.h"
#include "node/directory/job_search.h"
#include "node/directory/launcher_marks.h"
#include "node/directory/restart_notes.h"
#include "node/runtime/presence.h"
#include "node/runtime/socket.h"
#include "node/runtime/socket_table.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxPlaceNameBytes = 255;
constexpr Duration kFirstPause = 4ms;
constexpr Duration kHostNewsInterval = 50ms;

void check(const RankConfig& config) {
  if (config.size == 0 || config.size > kMaxRanks || config.rank >= config.size) {
    throw StartError(
        fmt::format("this is rank {} of {}; HOLDFAST_SIZE must be from 1 to {}, and HOLDFAST_RANK "
                    "from 0 to one less",
                    config.rank, config.size, kMaxRanks));
  }
  if (config.dir.empty() && !config.all_gather) {
    throw StartError("HOLDFAST_DIR is not set; set it to a directory that every rank can read");
  }
  if (std::max(config.site.node.size(), config.site.domain.size()) > kMaxPlaceNameBytes) {
    throw StartError(fmt::format("HOLDFAST_NODE and HOLDFAST_DOMAIN take at most {} bytes each",
                                 kMaxPlaceNameBytes));
  }
  if (config.ports.first > config.ports.last) {
    throw StartError("HOLDFAST_PORTS runs backwards; give the lower port first, as in 9000-9999");
  }
}

bool may_have_job(const std::string& directory) {
  return has_any_notes(directory) || PresenceWatch(LauncherMarks(directory).job_name()).may_exist();
}

// Tells a restart from a new job. The job on record is asked first and throughout; a new one is
// begun only once that has finished or is proved dead.
class Startup {
 public:
  Startup(const RankConfig& config, Networking& net) : start_(config, net) {
    if (config.rank == 0 && may_have_job(config.dir))
      record_due_ = net.reactor.tick() + kTimeToRestoreRecord;
  }

  ViewPtr through_directory();
  // For a start by all-gather: rank 0's meeting, and then each rank's way to the launch.
  Meeting open_meeting();
  ViewPtr launch(Meeting meeting);

 private:
  // Where a start through the directory stands. The job's record and the search decide it anew
  // before each step, so any state may follow any other.
  enum class State : uint8_t {
    kRejoining,       // A rank of the job on record has answered, so this process is a restart.
    kAwaitingOldJob,  // Rank 0: that job has not answered, and is not yet proved dead.
    kLaunching,       // Rank 0: the directory is free, so it gathers the ranks of a new job.
    kRegistering,     // Any other rank: it offers itself to rank 0, while the search goes on.
  };

  [[nodiscard]] State state() const;
  ViewPtr take_step();
  void exchange_collectors();
  void review_record();
  ViewPtr rejoin();
  void pass_by(const JobRecord& job, Channel& gateway);
  [[noreturn]] void reject_second_job() const;
  [[nodiscard]] bool directory_is_free() const {
    return search_ ? search_->job_is_dead()
                   : recorded_ != Secret{} || start_.net.reactor.now() >= record_due_;
  }
  [[nodiscard]] bool has_ended(const JobRecord& job) const;
  [[nodiscard]] bool may_replace(const JobRecord& job) const;
  [[nodiscard]] std::optional<Meeting> read_meeting() const;
  ViewPtr start_as_root();
  std::optional<Meeting> rendezvous_meeting();
  void record_rendezvous(const Meeting& meeting);
  void record_running_job(const JobRecord& running) const;
  [[nodiscard]] bool expects_gateway() const;
  ViewPtr start_as_member();
  bool take_over_if_heir();
  [[nodiscard]] std::string describe_silent_job() const;
  void back_off();
  [[nodiscard]] bool takes_turns() const;

  StartContext start_;
  Rejoining rejoining_{start_};
  std::optional<JobSearch> search_;  // For the job on record, unless that has finished.
  ChannelPtr gateway_;               // What the search has found.
  Time search_began_;
  Time record_due_;    // Until when a job whose record has been deleted may yet restore it.
  Time retry_at_;      // When to try a contact that has refused again.
  Secret recorded_{};  // Of the job on record, if there is one.
  // Of a job that has answered that it is closing, or has left this host, and so counts as ended.
  Secret closing_{};
  std::optional<JobRecord> dead_;  // What the search had proved dead when this start began.
  uint32_t guesses_ = 0;           // At the run of a requeued job; see rendezvous_meeting.
  struct FailedRejoin {
    std::string reason;
    Time when;
  };
  std::optional<FailedRejoin> failed_rejoin_;  // Why the last attempt to rejoin came to nothing.
  std::optional<Secret> earlier_failure_;      // A meeting that had failed before this rank came.
  std::optional<BootstrapRoot> root_;
  std::optional<BootstrapMember> member_;
  Duration pause_ = kFirstPause;
};

ViewPtr Startup::through_directory() {
  try {
    while (true) {
      start_.looks.note_look();
      review_record();
      if (ViewPtr view = take_step()) return view;
      back_off();
    }
  } catch (const StartError&) {
    if (start_.config.restarts.value_or(0) > 0 && search_ && search_->job_is_dead()) {
      LauncherMarks(start_.config.dir).mark_found_dead(start_.config.programs_rank());
    }
    throw;
  }
}

Startup::State Startup::state() const {
  if (gateway_) return State::kRejoining;
  if (start_.config.rank != 0) return State::kRegistering;
  return directory_is_free() ? State::kLaunching : State::kAwaitingOldJob;
}

// Returns the view to run in, or null to look at the directory again.
ViewPtr Startup::take_step() {
  switch (state()) {
    case State::kRejoining:
      return rejoin();
    case State::kLaunching:
      return start_as_root();
    case State::kRegistering:
      if (ViewPtr view = start_as_member()) return view;
      return take_over_if_heir() ? start_as_root() : nullptr;
    case State::kAwaitingOldJob:
      break;
  }
  return nullptr;
}

// Reads the job's record, and searches for that job's ranks unless it has ended.
void Startup::review_record() {
  if (const auto running = std::exchange(start_.running_job, {})) record_running_job(*running);
  const auto job = start_.directory.read_job();
  recorded_ = job ? job->secret : Secret{};
  if (job) record_due_ = has_ended(*job) ? Time{} : start_.net.reactor.now() + kTimeToRestoreRecord;
  if (search_ && job == search_->job()) {
    if (start_.net.reactor.now() < retry_at_) return;
    retry_at_ = start_.net.reactor.now() + start_.poll_interval();
    return search_->retry_one();
  }
  gateway_.reset();
  search_.reset();
  if (!job || has_ended(*job)) return;
  search_began_ = start_.net.reactor.tick();
  retry_at_ = search_began_ + start_.poll_interval();
  search_.emplace(start_.net.reactor, *job, start_.net.identity.source, [this](ConnectionPtr got) {
    gateway_ = std::make_unique<Channel>(std::move(got));
  });
}

bool Startup::has_ended(const JobRecord& job) const {
  return job.finished || job.secret == closing_ || job.superseded_by(start_.config.batch_job);
}

bool Startup::may_replace(const JobRecord& job) const { return has_ended(job) || job == dead_; }

// Call this only after review_record, whose read has refreshed the directory's cached names.
std::optional<Meeting> Startup::read_meeting() const {
  auto meeting = start_.directory.read_meeting(Directory::Names::kAreFresh);
  if (meeting && start_.config.batch_job.supersedes(meeting->batch_job)) meeting.reset();
  return meeting;
}

ViewPtr Startup::rejoin() {
  const JobRecord job = search_->job();
  const ChannelPtr gateway = std::move(gateway_);
  search_.reset();
  if (job.is_of_other_release()) {
    throw StartError(
        fmt::format("a job of another version of Holdfast still runs in {:?}; use the same one to "
                    "rejoin it, or "
                    "choose another HOLDFAST_DIR",
                    start_.directory.path()));
  }
  const std::optional<Secret> rendezvous = rendezvous_of(start_.config, job);
  if (start_.rendezvous && !rendezvous) {
    pass_by(job, *gateway);
    return nullptr;
  }
  // A rank that was launched in this job, and never heard so, is no restart.
  if (member_ && member_->has_roster_of(job)) {
    if (ViewPtr view = member_->run()) return view;
  }
  member_.reset();
  start_.net.identity.meeting = rendezvous;
  ViewPtr view = rejoining_.attempt(job, *gateway);
  failed_rejoin_ = {start_.obstacle, start_.net.reactor.now()};
  if (rejoining_.job_is_closing()) closing_ = job.secret;
  return view;
}

// A host's own directory may still name a job of another secret, which has gone on without that
// host. This rank may take the directory over, but not from a job that still uses it.
void Startup::pass_by(const JobRecord& job, Channel& gateway) {
  const RankConfig& config = start_.config;
  const ViewPtr view =
      view_in(ask_gateway(start_.net.reactor, gateway, {.op = Op::kView}, config.interrupted));
  if (!view) return;
  for (Rank rank; rank.value < view->layout().size() && !view->closing(); rank = rank.next()) {
    const RankState& state = view->state(rank);
    const bool runs_here =
        start_.is_on_this_host(state.address) && !is_vacant_here(state.address) &&
        !has_closed(state.listener, state.address) && !view->is_dead(view->member(rank));
    const bool is_this_node =
        config.node_is_default || view->layout().site_of(rank).node == config.site.node;
    if (runs_here && is_this_node) reject_second_job();
  }
  closing_ = job.secret;
}

void Startup::reject_second_job() const {
  throw StartError(fmt::format("a job still runs in {:?}; give each job its own HOLDFAST_DIR",
                               start_.directory.path()));
}

ViewPtr Startup::start_as_root() {
  if (const auto rival = read_meeting(); !root_ && rival && rival->failure.empty()) {
    for (const Address& address : rival->addresses) {
      if (start_.probe(rival->secret, Member{}, address) == StartContext::ProbeResult::kAnswers) {
        start_.reject_duplicate(address);
      }
    }
  }
  if (!root_) root_.emplace(start_);
  if (search_) dead_ = search_->job();
  const Secret known = recorded_;
  ViewPtr view = root_->run(
      [&] {
        review_record();
        const bool has_missed_store =
            !start_.rendezvous && recorded_ != Secret{} && recorded_ != known;
        return gateway_ || has_missed_store || (search_ && search_->job() != dead_);
      },
      [&](const JobRecord& job) { return may_replace(job); });
  root_.reset();
  return view;
}

// A rank that is started by hand does not know which run of a requeued job this is, and so tries
// the secret of each. The first run is by far the likeliest, and has every other turn.
std::optional<Meeting> Startup::rendezvous_meeting() {
  std::optional<Meeting> meeting = start_.rendezvous;
  if (!meeting || start_.config.batch_job.run != 0) return meeting;
  if (member_ && !member_->has_reached_rank_zero()) ++guesses_;
  const uint32_t run = guesses_ % 2 == 0 ? 1 : 2 + guesses_ / 2 % kMaxGuessedRuns;
  meeting->secret = rendezvous_secret(start_.config, run);
  return meeting;
}

// A restart on a host that is new to the job gets its contacts from rank 0.
void Startup::record_rendezvous(const Meeting& meeting) {
  std::optional<JobRecord> running = member_->take_running_job();
  if (!running) return;
  std::vector<Contact>& contacts = running->contacts;
  // The rendezvous is the one address at which this host is known to reach the job.
  if (std::ranges::count(contacts, meeting.addresses.front(), &Contact::address) == 0) {
    contacts.push_back({{}, meeting.addresses.front()});
  }
  record_running_job(*running);
}

void Startup::record_running_job(const JobRecord& running) const {
  const BatchJob& own = start_.config.batch_job;
  start_.directory.revise_job([&](const auto& old) -> std::optional<JobRecord> {
    JobRecord record = running;
    if (old && old->has_finished(record.secret)) return std::nullopt;
    if (old && old->identity && old->identity->batch_job.supersedes(own)) return std::nullopt;
    if (old && old->secret == record.secret) {
      record.identity = old->identity;
    } else if (!own.id.empty()) {
      record.identity = JobIdentity{own};
    }
    return record;
  });
}

// A restart asks rank 0 only if the contacts on record do not answer, or all the restarts of a
// chassis would land on that one rank. Another job on record gets as long to show that it is here.
bool Startup::expects_gateway() const {
  return start_.rendezvous && search_ && !directory_is_free() &&
         (failed_rejoin_ || start_.net.reactor.now() < search_began_ + kAnswerTimeout);
}

ViewPtr Startup::start_as_member() {
  const auto meeting = start_.rendezvous ? rendezvous_meeting() : read_meeting();
  if (expects_gateway()) return nullptr;
  const bool failed = meeting && !meeting->failure.empty();
  if (!earlier_failure_) earlier_failure_ = failed ? meeting->secret : Secret{};
  if (failed && meeting->secret != earlier_failure_) throw StartError(meeting->failure);
  // Its rank 0 lingers to give the reason. That is news only to a rank that was late for it.
  const bool is_for_next_start = failed && start_.config.restarts.value_or(0) > 0;
  if (meeting && !is_for_next_start && (!member_ || member_->secret() != meeting->secret)) {
    member_.emplace(start_, *meeting);
    start_.net.listener->set_paused(false);
  }
  if (member_ && (start_.rendezvous || !member_->abandoned())) {
    if (ViewPtr view = member_->run()) return view;
  }
  if (start_.rendezvous) record_rendezvous(*meeting);
  if (!member_ || failed) {
    start_.obstacle = fmt::format(
        "rank 0 never arrived in {:?}; check that it was started, and that all nodes share that "
        "directory{}{}",
        start_.directory.path(), recorded_ != Secret{} ? ". The last job there has ended" : "",
        failed ? ". The last start there failed: " + meeting->failure : "");
  }
  return nullptr;
}

// Rank 0 may have launched the job or given it up since this rank last looked.
bool Startup::take_over_if_heir() {
  if (!member_ || member_->estate().empty()) return false;
  const bool is_dead = root_.emplace(start_).inherit(member_->estate());
  review_record();
  const std::optional<Meeting> meeting = read_meeting();
  if (!is_dead || !directory_is_free() || !meeting || meeting->secret != member_->secret() ||
      !meeting->failure.empty()) {
    root_.reset();
    return false;
  }
  member_.reset();
  start_.net.listener->set_paused(false);
  return true;
}

std::string Startup::describe_silent_job() const {
  const Address& contact = search_->job().contacts.front().address;
  const Address& fixed = start_.net.identity.source;
  const std::vector<Interface> own =
      has_ip(fixed) ? std::vector{interface_with(fixed, start_.interfaces)} : start_.interfaces;
  const auto shares_subnet = [&](const Interface& each) { return each.subnet_has(contact); };
  return fmt::format(
      "the job in {:?} may still be running, as {}{}; if it has ended, remove {:?} or choose "
      "another HOLDFAST_DIR",
      start_.directory.path(), search_->describe_silence(),
      is_loopback(contact) || std::ranges::any_of(own, shares_subnet)
          ? ""
          : fmt::format(". This rank has only {}, and to rejoin the job it must be on the job's "
                        "network",
                        interfaces_text(own)),
      start_.directory.job_path());
}

void Startup::back_off() {
  const bool was_free = directory_is_free();
  if (start_.expired()) {
    // Each attempt to rejoin begins with a new search, which has had no answer yet.
    const Duration between_attempts = start_.poll_interval() + kAnswerTimeout;
    if (!was_free && failed_rejoin_ &&
        start_.net.reactor.now() < failed_rejoin_->when + between_attempts) {
      start_.obstacle = failed_rejoin_->reason;
    } else if (!was_free && search_ && !gateway_) {
      start_.obstacle = describe_silent_job();
    } else if (!was_free && !search_) {
      start_.obstacle = fmt::format(
          "{:?} has been removed, and its job has 4 s to show that it still runs; raise "
          "HOLDFAST_TIMEOUT",
          start_.directory.job_path());
    }
    start_.time_out();
  }
  const bool registering = member_ && !member_->abandoned();
  const auto has_changed = [&] {
    return gateway_ || directory_is_free() != was_free ||
           (registering && start_.callers_have_news());
  };
  const Duration pause = start_.scatter(pause_);
  pause_ = std::min(2 * pause_, start_.poll_interval() / 4);
  if (!takes_turns()) {
    start_.wait(has_changed, std::min(pause, start_.time_left()));
    return;
  }
  Reactor& reactor = start_.net.reactor;
  const Time now = reactor.tick();
  const Time until =
      now + std::min(std::max(pause, start_.looks.time_to_turn(now)), start_.time_left());
  while (!start_.wait(has_changed, std::min(kHostNewsInterval, until - reactor.now()))) {
    if (reactor.now() >= until || start_.looks.has_news()) return;
  }
}

// Rank 0, the collectors and restarts are few, so they may look at the directory often.
bool Startup::takes_turns() const {
  const RankConfig& config = start_.config;
  return !start_.rendezvous && !config.all_gather && !failed_rejoin_ &&
         collector_of({config.rank}, config.size).value != config.rank;
}

Meeting Startup::open_meeting() {
  for (review_record(); !directory_is_free(); review_record()) {
    if (gateway_) {
      const ViewPtr view = view_in(
          ask_gateway(start_.net.reactor, *gateway_, {.op = Op::kView}, start_.config.interrupted));
      if (!view || !view->closing()) reject_second_job();
      closing_ = recorded_;
      search_.reset();
    } else {
      back_off();
    }
  }
  if (search_) dead_ = search_->job();
  search_.reset();
  // The others look for it, to learn whether they share this directory.
  start_.directory.publish(root_.emplace(start_).meeting());
  return root_->meeting();
}

// The second all-gather stands in for the collectors' files.
void Startup::exchange_collectors() {
  const RankConfig& config = start_.config;
  if (collector_of({config.size - 1}, config.size) == Rank{0}) return;
  const Address own = member_ ? member_->open_for_others().value_or(Address{}) : Address{};
  std::vector<Address> all(config.size);
  config.all_gather(&own, all.data(), sizeof own);
  const Address& collector = all[collector_of({config.rank}, config.size).value];
  if (member_ && has_ip(collector)) member_->set_collector(collector);
}

ViewPtr Startup::launch(Meeting meeting) {
  if (!root_) member_.emplace(start_, std::move(meeting));
  exchange_collectors();
  if (root_) {
    return root_->run([] { return false; }, [&](const JobRecord& job) { return may_replace(job); });
  }
  while (true) {
    if (ViewPtr view = member_->run()) return view;
    if (member_->abandoned()) throw StartError(start_.obstacle);
    back_off();
  }
}

ViewPtr through_all_gather(const RankConfig& config, Networking& net) {
  std::optional<Startup> startup;
  Meeting meeting = share_meeting(config, [&] {
    check(config);
    return config.rank == 0 ? startup.emplace(config, net).open_meeting() : Meeting{};
  });
  // The others listen only now. They answer nobody during an all-gather, so on the ports of a dead
  // job they would have passed for its silent ranks.
  share_failure(config, [&] {
    if (!startup) startup.emplace(config, net);
  });
  return startup->launch(std::move(meeting));
}

}  // namespace

ViewPtr start_up(const RankConfig& config, Networking& net) {
  if (config.all_gather) return through_all_gather(config, net);
  check(config);
  return Startup(config, net).through_directory();
}

}  // namespace holdfast::core
