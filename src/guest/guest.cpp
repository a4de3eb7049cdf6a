#include "guest/guest.h"

#include <fmt/format.h>

#include <filesystem>

#include "bootstrap/start_context.h"
#include "runtime/loop_endpoint.h"

namespace holdfast::core {
namespace {

constexpr Duration kReviewInterval = 200ms;
constexpr Duration kGatewaySilence = 600ms;
constexpr size_t kMaxPendingCalls = 16384;

}  // namespace

Guest::Guest(const GuestConfig& config)
    : directory_(config.dir.empty() ? "" : std::filesystem::absolute(config.dir)) {
  if (config.dir.empty())
    throw StartError("HOLDFAST_DIR is not set; set it to the job's directory");
  const Time deadline = after(reactor_.tick(), config.timeout);
  auto job = directory_.read_job();
  // A job that is still gathering its ranks may well be launched in time.
  for (auto meeting = directory_.read_meeting();
       (!job || job->finished) && meeting && meeting->failure.empty() && reactor_.now() < deadline;
       job = directory_.read_job(), meeting = directory_.read_meeting()) {
    wait_interruptibly(
        reactor_, [] { return false; }, reactor_.now() + kReviewInterval / 4, config.interrupted);
  }
  job = directory_.read_job();
  if (!job) {
    throw StartError(fmt::format(
        "no job has started in {:?}; set HOLDFAST_DIR to the directory that the job's ranks use",
        config.dir));
  }
  if (job->finished) throw StartError(fmt::format("the job in {:?} has finished", config.dir));
  job_ = std::move(*job);
  if (config.through) narrow_to(*config.through, config, deadline);
  find_first_gateway(config, deadline);
  attached_ = true;
}

void Guest::find_first_gateway(const GuestConfig& config, Time deadline) {
  search();
  wait_interruptibly(
      reactor_, [&] { return gateway_ || search_->all_refused(); }, deadline, config.interrupted);
  if (gateway_) return;
  if (pinned_) {
    throw StartError(fmt::format("rank {} of the job in {:?} does not answer; choose another rank",
                                 job_.contacts.front().rank.value, config.dir));
  }
  throw StartError(
      fmt::format("cannot reach the job in {:?}: {}; check that it runs, on nodes that "
                  "this host can reach",
                  config.dir, search_->describe_silence()));
}

void Guest::narrow_to(Rank rank, const GuestConfig& config, Time deadline) {
  find_first_gateway(config, deadline);
  review_.cancel();
  Channel channel(std::move(gateway_));
  const ViewPtr view =
      view_in(ask_gateway(reactor_, channel, {.op = Op::kView}, config.interrupted));
  if (!view)
    throw StartError(fmt::format("the job in {:?} does not answer; try again", config.dir));
  if (rank.value >= view->layout().size()) {
    throw StartError(fmt::format("the job has no rank {}; its ranks are 0 to {}", rank.value,
                                 view->layout().size() - 1));
  }
  job_.contacts = {{rank, view->state(rank).address}};
  pinned_ = true;
}

void Guest::search() {
  search_.emplace(reactor_, job_, Address{}, [this](ConnectionPtr got) { use(std::move(got)); });
  review_.set_after(kReviewInterval);
}

// The contacts on record change as ranks die and restart.
void Guest::review_search() {
  if (attached_ && pending_.empty()) return search_.reset();
  review_.set_after(kReviewInterval);
  if (pinned_ || !search_) return;
  background_.post([directory = directory_, latest = latest_] {
    auto job = directory.read_job();
    const std::lock_guard lock(latest->mutex);
    latest->job = std::move(job);
  });
  const std::lock_guard lock(latest_->mutex);
  if (latest_->job && latest_->job->secret == job_.secret && *latest_->job != job_) {
    job_ = *latest_->job;
    search();
  }
}

void Guest::use(ConnectionPtr gateway) {
  search_.reset();
  gateway_ = std::move(gateway);
  gateway_->on.ended = [this](Ending) { lose_gateway(); };
  gateway_->on.packet = [this](Packet&& packet) {
    if (auto* answer = std::get_if<GuestOutcome>(&packet)) {
      on_outcome(answer->number, std::move(answer->outcome));
    } else if (const auto* grant = std::get_if<WriteIdGrant>(&packet)) {
      on_grant(*grant);
    }
  };
  echo_sent_.reset();
  for (const CallId id : pending_ids()) forward(id);
}

// Reads and settles are sent again through the next gateway. A write may already have happened.
void Guest::lose_gateway() {
  for (Contact& contact : job_.contacts) {
    if (contact.rank == gateway_->peer().rank) contact.up = false;  // It is then tried last.
  }
  gateway_.reset();
  writes_.drop_grant();
  grant_asked_ = false;
  for (const CallId id : pending_ids()) {
    if (pending_[id].call.author) give_up(id);
  }
  if (!pending_.empty()) search();
}

// A paused gateway keeps its connection, so only an echo shows that it is gone.
void Guest::watch_gateway() {
  if (pending_.empty()) return echo_sent_.reset();
  review_.set_after(kReviewInterval);
  // An echo waits behind a large value, for as long as that moves.
  const bool behind =
      gateway_->queued_bytes() >= kLargeValueBytes && gateway_->last_moved() > echo_sent_;
  if (!echo_sent_ || behind || gateway_->last_heard() > echo_sent_) {
    echo_sent_ = reactor_.now();
    gateway_->send(Echo{});
  } else if (reactor_.now() - *echo_sent_ >= kGatewaySilence && !pinned_) {
    lose_gateway();
  }
}

std::vector<CallId> Guest::pending_ids() const {
  std::vector<CallId> ids;
  for (const auto& [id, pending] : pending_) ids.push_back(id);
  return ids;
}

void Guest::submit(CallId id, Call&& call, Duration waited) {
  if (pending_.size() >= kMaxPendingCalls) return calls.complete(id, {Status::kUnavailable});
  const Time deadline = after(reactor_.now(), own_timeout(call)) + kGuestDeadline - waited;
  deadlines_.emplace(deadline, id);
  pending_.emplace(id, Pending{std::move(call), deadline});
  if (!review_.is_set()) review_.set_after(kReviewInterval);
  if (gateway_) {
    forward(id);
  } else if (!search_) {
    search();
  }
}

void Guest::forward(CallId id) {
  Pending& pending = pending_[id];
  if (is_write(pending.call.op) && pending.call.op != Op::kSettle) {
    if (!writes_.has_grant()) {
      if (!std::exchange(grant_asked_, true)) gateway_->send(WriteIdGrant{});
      return;
    }
    pending.call.author = writes_.name_next();
  }
  GuestCall request{id, pending.call};
  if (own_timeout(request.call) > 0s) {
    request.call.timeout =
        std::max<Duration>(pending.deadline - kGuestDeadline - reactor_.now(), 1ms);
  } else if (request.call.op == Op::kSettle) {
    std::optional<Call> settlement = writes_.settlement(request.call.argument);
    if (!settlement) return finish(id, {Status::kInvalid});
    request.call = std::move(*settlement);
  }
  pending.sent = true;
  if (!gateway_->send(std::move(request))) finish(id, {Status::kInvalid});
}

void Guest::on_grant(const WriteIdGrant& grant) {
  writes_.take(grant);
  grant_asked_ = false;
  for (const CallId id : pending_ids()) {
    if (!pending_[id].sent) forward(id);
  }
}

void Guest::on_outcome(CallId id, Outcome&& outcome) {
  const auto entry = pending_.find(id);
  if (entry == pending_.end()) return;
  // From a settle, "unavailable" would be taken to mean that the write never happened.
  const bool untold =
      entry->second.call.op == Op::kSettle && outcome.status == Status::kUnavailable;
  if (untold || (outcome.status == Status::kUnknown && is_write(entry->second.call.op))) {
    return give_up(id);
  }
  finish(id, std::move(outcome));
}

void Guest::give_up(CallId id) {
  const Call& call = pending_[id].call;
  if (call.op == Op::kSettle) {
    finish(id, {.status = Status::kUnknown, .ticket = call.argument});
  } else if (call.author) {
    finish(id, {.status = Status::kUnknown, .ticket = writes_.doubt(call.author->id, call.key)});
  } else {
    finish(id, {.status = Status::kUnavailable});
  }
}

void Guest::finish(CallId id, Outcome&& outcome) {
  const Pending& pending = pending_[id];
  if (pending.call.author) writes_.release(pending.call.author->id);
  deadlines_.erase({pending.deadline, id});
  pending_.erase(id);
  calls.complete(id, std::move(outcome));
}

Time Guest::flush() {
  while (!deadlines_.empty() && deadlines_.begin()->first <= reactor_.now()) {
    give_up(deadlines_.begin()->second);
  }
  return deadlines_.empty() ? kNever : deadlines_.begin()->first;
}

void Guest::stop(std::string_view /*failure*/) {
  search_.reset();
  gateway_.reset();
}

std::unique_ptr<Endpoint> attach(const GuestConfig& config) {
  return std::make_unique<LoopEndpoint<Endpoint, Guest>>(config);
}

}  // namespace holdfast::core
