#include "client/api/opening.h"

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <tuple>

#include "client/api/failure.h"
#include "client/api/open_stores.h"
#include "client/api/thin_opening.h"
#include "client/config/carried_settings.h"
#include "client/config/launch_variables.h"
#include "client/config/options.h"
#include "client/config/spare_cores.h"
#include "client/config/spelling.h"
#include "client/policy/launcher_reporter.h"
#include "client/policy/outset.h"
#include "client/policy/sigterm_hold.h"
#include "node/bootstrap/thin_gather.h"
#include "node/directory/event_log.h"
#include "node/directory/launcher_marks.h"
#include "node/guest/own_job.h"
#include "node/runtime/thread.h"
#include "protocol/kademlia/codes.h"
#include "protocol/kademlia/odds.h"
#include "protocol/peer/peer.h"
#include "snapshot/format.h"
#include "snapshot/save_news.h"

namespace holdfast::core {
namespace {

// Drops the line rather than block the rank on a full pipe, or raise SIGPIPE on a closed one.
void log_to_stderr(std::string_view event) {
  pollfd error{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&error, 1, 0) != 1 || error.revents != POLLOUT) return;
  const std::string line = "holdfast: " + std::string(event) + '\n';
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, line.data(), line.size());
}

// The layers below report an interruption as one more reason why they could not start.
template <class Start>
auto noting_interruption(std::function<bool()>& interrupted, const Start& start) {
  const auto seen = std::make_shared<std::atomic<bool>>(false);
  if (interrupted) interrupted = [seen, ask = interrupted] { return *seen = ask(); };
  try {
    return start();
  } catch (const std::exception&) {
    if (*seen) throw Failure(HOLDFAST_INTERRUPTED);
    throw;
  }
}

// An all-gather has no timeout, so a rank with a bad setting must tell the others that it gives up.
// The others give a digest of what decides their next calls, which is not 0.
void share_verdict(const holdfast_options& options, char valid) {
  if (options.all_gather == nullptr || options.size <= 0) return;
  std::string all(options.size, 1);
  all_gather_of(options)(&valid, all.data(), 1);
  if (const size_t rank = all.find('\0'); valid != 0 && rank != std::string::npos) {
    throw StartError("rank " + std::to_string(rank) + " has an invalid setting; see its error");
  }
  if (const size_t rank = all.find_first_not_of(all[0]); valid != 0 && rank != std::string::npos) {
    throw StartError("rank " + std::to_string(rank) +
                     " has another HOLDFAST_STORERS than rank 0; give all ranks the same");
  }
}

// Later steps make it absolute, and could not tell the other ranks if that failed.
void check_resolvable(const std::string& path) {
  std::error_code error;
  if (!path.empty()) std::ignore = std::filesystem::absolute(path, error);
  if (!error) return;
  throw StartError("the path \"" + path + "\" is relative, and the working directory is gone (" +
                   error.message() + "); give an absolute path");
}

RankOptions agreed_options(const holdfast_options& given) {
  RankOptions options;
  try {
    refuse_misspelt_settings(given, environ);
    Thread::use_cores(spare_cores(process_environment));
    options = rank_options(given, process_environment, open_stores());
    retry_for_of(given, process_environment);
    check_resolvable(options.config.dir);
    check_resolvable(options.restore);
  } catch (const std::exception&) {
    share_verdict(given, 0);
    throw;
  }
  share_verdict(given, static_cast<char>(1 + options.storers_to_place % 251));
  if (options.storers_to_place > 0)
    options.config.renumber(gather_numbering(options.config, options.storers_to_place));
  return options;
}

// The launcher may not share this rank's directory, so the marks of thin leavers go in its own too.
std::vector<LauncherMarks> marks_of_thin_leavers(const RankConfig& config) {
  std::error_code ignored;
  std::vector<LauncherMarks> all{LauncherMarks(std::filesystem::absolute(config.dir, ignored))};
  const std::string launchers = of_own_job(process_environment)(kLaunchDirVariable);
  if (!launchers.empty() && !is_same_place(launchers, config.dir)) all.emplace_back(launchers);
  return all;
}

// A thin rank that had left before the snapshot has lost nothing by a resume from it.
void forget_saved_thin_leavers(const LauncherMarks& marks, const SavePlan& plan) {
  if (plan.replaces == 0 || plan.source.path.empty() || !plan.numbering.has_thin_ranks()) return;
  const std::optional<SnapshotOrigin> origin = read_origin(plan.source.path);
  if (!origin) return;
  for (const Member who : read_leavers(plan.source.path)) {
    if (!plan.numbering.is_thin(who.rank)) continue;
    const Rank rank{plan.numbering.in_program(who.rank)};
    if (marks.thin_life_that_left(rank) == life_name(origin->lineage.launch, who.incarnation))
      marks.forget_thin_left(rank);
  }
}

void note_joined(const RankOptions& options, bool has_launched, const SavePlan& plan,
                 const std::string& life) {
  const RankConfig& config = options.config;
  if (config.restarts.value_or(0) > 0)
    LauncherMarks(config.dir).mark_opened(config.programs_rank(), life);
  if (config.rank == 0 || has_launched) LauncherMarks(config.dir).forget_unused();
  if (has_launched && !options.launch_notes.empty()) {
    note_series(options.launch_notes, plan.lineage.launch, plan.series.directory);
    if (plan.series.every > Duration{}) note_periodic_saves(options.launch_notes);
  }
}

// From now on another `open` means another store. After a failed restore it is only another try.
void note_loaded(const RankOptions& options, bool has_launched, const SavePlan& plan) {
  const RankConfig& config = options.config;
  if (config.rank != 0 && !has_launched) return;
  for (const LauncherMarks& marks : marks_of_thin_leavers(config))
    forget_saved_thin_leavers(marks, plan);
  if (config.rank == 0 && !config.is_stand_in) {
    LauncherMarks(config.dir).mark_lived(plan.lineage.launch, config.restarts.value_or(0));
  }
  if (!options.launch_notes.empty()) note_open_store(options.launch_notes);
  if (const std::string& notes = options.notes_of_resume_passed_over; !notes.empty()) {
    note_resume_passed_over(notes);
  }
}

std::unique_ptr<LocalRank> start_rank(const RankConfig& config, const OutsetChooser& outset) {
  try {
    return open_rank(config);
  } catch (const StartError&) {
    // An unreadable snapshot makes the start fail with a mismatch of settings. Report the cause.
    if (outset.problem().empty() || config.restarts.value_or(0) > 0) throw;
    throw StartError(outset.problem());
  }
}

std::unique_ptr<Endpoint> start_guest(const GuestConfig& config) {
  try {
    return attach_to_own_job(config);
  } catch (const StoreReplaced& error) {
    throw Failure(HOLDFAST_CLOSED, error.what());
  }
}

std::shared_ptr<Session> open_thin_session(RankOptions& options, const CallOptions& calls) {
  RankConfig& config = options.config;
  const std::function<bool()> interrupted = config.interrupted;
  ThinRank rank =
      noting_interruption(config.interrupted, [&] { return join_as_thin_rank(options); });
  auto session = std::make_shared<Session>(std::move(rank.endpoint), nullptr, interrupted,
                                           config.open_timeout, rank.self);
  session->set_call_options(calls);
  if (config.restarts) {
    std::error_code ignored;
    const LauncherMarks marks(std::filesystem::absolute(config.dir, ignored));
    const Rank self = config.programs_rank();
    const std::string life = life_name(session->known_news()->launch, rank.self.incarnation);
    const std::vector<LauncherMarks> places = marks_of_thin_leavers(config);
    if (*config.restarts > 0) {
      marks.mark_opened(self, life);
      for (const LauncherMarks& place : places) place.forget_thin_left(self);
    }
    session->on_leaving([=] {
      for (const LauncherMarks& place : places) place.mark_thin_left(self, life);
    });
  }
  session->on_closed([reporter = LauncherReporter(options),
                      own = CloseReport{session->known_news()->launch, config.programs_rank()}] {
    reporter.tell(own);
  });
  session->set_place(options.itself);
  session->log_to(
      [events = EventLog(config.dir, "rank " + std::to_string(session->rank()), config.site.node)](
          std::string_view event) { events.add(event); });
  note_seal_for_good();  // It may hear a seal's refusals first, so it must take each for one.
  defer_sigterm_under_launch();
  note_opened(session);
  return session;
}

void check_numbering(const RankOptions& options, const SavePlan& plan) {
  if (plan.numbering == options.config.numbering) return;
  throw StartError(
      "rank 0 has another HOLDFAST_STORERS, HOLDFAST_RANKS_PER_NODE or size than this rank; give "
      "all ranks the same");
}

}  // namespace

std::shared_ptr<Session> open_session(const holdfast_options& given, bool knows_lost) {
  RankOptions options = agreed_options(given);
  RankConfig& config = options.config;
  const CallOptions calls{.retry_for = retry_for_of(given, process_environment),
                          .knows_lost = knows_lost};
  if (config.numbering.is_thin({config.rank})) return open_thin_session(options, calls);
  const auto writer = std::make_shared<SnapshotWriter>();
  const auto news = std::make_shared<SaveNewsLog>();
  config.snapshot = [writer, news](const Peer& peer, RangeId range, std::string_view key) {
    if (news->hear(key)) return news->answer();
    return writer->answer(range, peer.view().layout().size(), peer.view().range(range).generation,
                          key);
  };
  config.save_stats = [news] { return news->stats(); };
  config.on_sealed_for_good = note_seal_for_good;
  config.log = [events =
                    EventLog(config.dir, "rank " + std::to_string(config.programs_rank().value),
                             config.site.node),
                is_shown = options.log](std::string_view event) {
    const std::string line = events.add(event);
    if (is_shown) log_to_stderr(line);
  };

  config.is_stand_in = !process_environment(kStandInVariable).empty();
  if (config.restarts) {
    std::error_code ignored;
    const LauncherMarks marks(std::filesystem::absolute(config.dir, ignored));
    marks.forget_left(config.programs_rank());
    config.on_released = [marks, self = config.programs_rank(),
                          settings = settings_to_carry(given)](uint64_t launch,
                                                               Incarnation incarnation) {
      marks.mark_left(self, life_name(launch, incarnation), settings);
    };
  }

  using Stage = StoreReport::Stage;
  const LauncherReporter reporter(options);
  uint64_t proposed = 0;      // It may be refused, and this rank then join another's launch.
  bool has_launched = false;  // As rank 0 or its heir.
  config.on_proposed = [reporter, &proposed](const View& view) {
    proposed = view.plan().lineage.launch;
    reporter.tell(reporter.report_on(view, Stage::kProposed));
  };
  config.on_record_lost = [reporter] { reporter.leave_again(); };
  StoreReport report;

  Tenancy tenancy;
  const OutsetChooser outset(options, tenancy);
  outset.configure(config);
  const std::function<bool()> interrupted = config.interrupted;
  SavePlan plan;
  std::string life;
  std::unique_ptr<LocalRank> rank = noting_interruption(config.interrupted, [&] {
    std::unique_ptr<LocalRank> started = start_beside_thin_ranks(
        config, [&](const RankConfig& own) { return start_rank(own, outset); });
    bool is_restoring = false;
    bool is_seated = false;
    started->inspect([&](const Peer& peer) {
      plan = peer.view().plan();
      is_restoring = peer.view().restoring();
      is_seated = peer.view().is_seated(peer.view().member({config.rank}));
      report = reporter.report_on(peer.view(), Stage::kOpen);
      life = life_name(plan.lineage.launch, peer.view().member({config.rank}).incarnation);
    });
    has_launched = plan.lineage.launch == proposed;
    check_numbering(options, plan);
    tenancy.record(*started, plan);
    note_joined(options, has_launched, plan, life);
    if (is_restoring) {
      outset.find(plan.source)
          .run(*started, *started->layout(),
               {config.rank, config.open_timeout, config.interrupted, config.log});
    }
    note_loaded(options, has_launched, plan);
    reporter.tell(report, has_launched, is_seated);
    return started;
  });
  if (has_launched) {
    config.log(describe_survival(*rank->layout(), codes_blocks(*rank->layout(), config.copies)));
    if (const std::string line = outset.describe(plan.source); !line.empty()) config.log(line);
    if (options.leaves_series_to_job) {
      config.log("this store does not save itself, as HOLDFAST_SNAPSHOT_DIR is for the job's own");
    }
  }
  auto session = std::make_shared<Session>(std::move(rank), writer, interrupted);
  // Before any thread of the session's starts, as those read them.
  session->set_call_options(calls);
  session->set_place(options.itself);
  session->log_to(config.log);
  if (config.on_released) {
    session->on_leaving(std::bind_front(config.on_released, plan.lineage.launch,
                                        session->local()->self().incarnation));
  }
  session->on_last_save([reporter, report](const SaveState& state) mutable {
    report.stage = Stage::kClosed;
    report.saving = state;
    reporter.tell(report);
  });
  session->on_closed([reporter, own = CloseReport{plan.lineage.launch, config.programs_rank()}] {
    reporter.tell(own);
  });
  news->start();
  // The most needed threads come first, as there may not be room for all.
  if (plan.series.saves_itself()) session->start_saving(plan, config.log);
  writer->start(session->endpoint());
  defer_sigterm_under_launch();
  session->start_tidying();
  note_opened(session);
  return session;
}

std::shared_ptr<Session> attach_session(const holdfast_options& given, bool knows_lost) {
  Thread::use_cores(spare_cores(process_environment));
  GuestConfig config = guest_options(given, process_environment);
  const Duration retry_for = retry_for_of(given, process_environment);
  const std::function<bool()> interrupted = config.interrupted;
  auto session = std::make_shared<Session>(
      noting_interruption(config.interrupted, [&] { return start_guest(config); }), nullptr,
      interrupted, config.timeout);
  session->set_call_options({.retry_for = retry_for, .knows_lost = knows_lost});
  session->log_to([events = EventLog(config.dir, "guest " + std::to_string(getpid()), config.node)](
                      std::string_view event) { events.add(event); });
  session->set_place({std::filesystem::absolute(config.dir), session->place().series,
                      is_jobs_directory(config.dir, process_environment)});
  if (config.life) session->set_pulse(std::make_unique<MemberPulse>(*config.life, config.turn));
  note_opened(session);
  return session;
}

}  // namespace holdfast::core
