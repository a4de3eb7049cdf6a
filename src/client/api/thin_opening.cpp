#include "client/api/thin_opening.h"

#include <fmt/format.h>

#include <atomic>
#include <thread>

#include "node/bootstrap/start_context.h"
#include "node/bootstrap/thin_gather.h"
#include "node/directory/launcher_marks.h"
#include "node/guest/own_job.h"
#include "node/guest/thin_places.h"
#include "node/runtime/clock.h"
#include "protocol/peer/peer.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr Duration kThinJoinSlice = std::chrono::milliseconds(100);

// Nothing at the deadline.
std::optional<Outcome> await_admission(Endpoint& job, const RankConfig& config,
                                       const std::atomic<Time>& deadline) {
  const auto answer = std::make_shared<std::optional<Outcome>>();  // Under the endpoint's lock.
  job.start({.op = Op::kJoin}, [answer](Outcome&& outcome) { *answer = std::move(outcome); });
  while (!job.drive([&] { return answer->has_value(); }, kThinJoinSlice)) {
    if (config.interrupted && config.interrupted()) throw StartError("open was interrupted");
    if (read_clock() >= deadline.load()) return std::nullopt;
  }
  return *answer;
}

// Tells the job that a thin rank is to join from others in its directory, and notices when the
// storers have failed to start it.
class JobChoice {
 public:
  explicit JobChoice(const RankOptions& options) : options_(options) {}

  bool may_join(const std::optional<JobRecord>& job) {
    check_meeting();
    const Secret found = job && job->finished ? job->secret : Secret{};
    const bool was_over_on_arrival = found == ended_on_arrival_.value_or(found);
    if (!ended_on_arrival_) ended_on_arrival_ = found;
    const RankConfig& config = options_.config;
    if (!job || job->superseded_by(config.batch_job)) return false;
    if (!config.rendezvous.empty() && !rendezvous_of(config, *job)) return false;
    if (job->has_failed_to_restore()) check_restore(*job, was_over_on_arrival);
    if (job->finished || !job->identity || job->identity->batch_job.admits(config.batch_job))
      return true;
    // The storers may be about to prove it dead.
    stranger_ = job->identity->batch_job.refusal_of(config.batch_job);
    return false;
  }

  [[nodiscard]] const std::string& stranger() const { return stranger_; }

 private:
  // A failure that is there on arrival may be an earlier job's.
  void check_meeting() {
    const std::optional<Meeting> meeting = Directory(options_.config.dir).read_meeting();
    const bool has_failed = meeting && !meeting->failure.empty();
    if (!failed_on_arrival_) failed_on_arrival_ = has_failed ? meeting->secret : Secret{};
    if (has_failed && meeting->secret != failed_on_arrival_) throw ThinRefused(meeting->failure);
  }

  // Only a launcher knows whether one that failed before this process came is its own. A second
  // `open` waits for the storers' second.
  void check_restore(const JobRecord& job, bool was_over_on_arrival) const {
    static std::atomic<uint64_t> last_told = 0;
    const uint64_t launch = job.launch().value;
    const std::string& earlier = options_.earlier_launch;
    if (was_over_on_arrival && (earlier.empty() || earlier == std::to_string(launch))) return;
    if (last_told.exchange(launch) == launch) return;
    throw ThinRefused("the job's storers could not restore their snapshot; see rank 0's error");
  }

  const RankOptions& options_;
  std::optional<Secret> failed_on_arrival_;
  std::optional<Secret> ended_on_arrival_;
  std::string stranger_;
};

ThinRank join(const RankOptions& options, JobChoice& choice) {
  const RankConfig& config = options.config;
  GuestConfig guest{.dir = config.dir,
                    .interrupted = config.interrupted,
                    .node = config.site.node,
                    .awaits_start = true,
                    .follows_job = true,
                    .turn = config.turn,
                    .thin = {{.numbering = config.numbering,
                              .rank = {config.rank},
                              .may_join = std::bind_front(&JobChoice::may_join, &choice)}}};
  if (config.all_gather) guest.thin->job = ThinGather(config).follow();
  const auto deadline = std::make_shared<std::atomic<Time>>();
  const auto renew = [deadline, timeout = config.open_timeout] {
    *deadline = after(read_clock(), timeout);
  };
  renew();
  guest.thin->on_restoring = renew;  // The storers end a restore that does not advance.
  // The job that answers first may be the last one in this directory, and about to end.
  for (; read_clock() < deadline->load(); std::this_thread::sleep_for(kThinJoinSlice)) {
    guest.timeout = deadline->load() - read_clock();
    std::unique_ptr<Endpoint> job = config.all_gather ? attach(guest) : attach_to_own_job(guest);
    const std::optional<Outcome> answer = await_admission(*job, config, *deadline);
    if (!answer) break;
    if (answer->status == Status::kInvalid) throw StartError(std::string(answer->value.bytes()));
    if (const auto self = decode_value<Member>(answer->value)) return {std::move(job), *self};
    if (config.all_gather)
      throw StartError("the job's storers have ended before this rank joined; see rank 0's error");
  }
  throw StartError(fmt::format(
      "the job in {:?} has not admitted rank {} in time: another process is that rank, or the job "
      "has ended; check HOLDFAST_RANK, or raise HOLDFAST_TIMEOUT",
      config.dir, config.programs_rank().value));
}

}  // namespace

ThinRank join_as_thin_rank(const RankOptions& options) {
  JobChoice choice(options);
  try {
    return join(options, choice);
  } catch (const ThinRefused& refusal) {
    throw StartError(refusal.what());
  } catch (const StartError&) {
    if (choice.stranger().empty()) throw;
    throw StartError(choice.stranger());
  }
}

std::unique_ptr<LocalRank> start_beside_thin_ranks(
    const RankConfig& config,
    absl::FunctionRef<std::unique_ptr<LocalRank>(const RankConfig&)> start) {
  if (config.rank == 0 && !config.dir.empty())
    LauncherMarks(config.dir).note_numbering(config.numbering);
  if (!config.numbering.has_thin_ranks()) return start(config);
  std::optional<ThinGather> gather;
  RankConfig own = config;
  if (config.all_gather) own.all_gather = gather.emplace(config).among_storers();
  std::unique_ptr<LocalRank> rank;
  try {
    check_thin_ranks_fit(config.numbering, {config.rank});
    rank = start(own);
  } catch (const StartError& error) {
    if (gather) {
      gather->announce_failure(error.what());
    } else if (!config.rendezvous.empty() && config.restarts.value_or(0) == 0) {
      // The directory may be this host's own, where rank 0 cannot say it.
      Directory(config.dir).write(Meeting{.secret = random_secret(), .failure = error.what()});
    }
    throw;
  }
  if (!gather) return rank;
  Address address;
  rank->inspect([&](const Peer& peer) { address = peer.view().state({config.rank}).address; });
  gather->announce(rank->record().secret, address);
  return rank;
}

}  // namespace holdfast::core
