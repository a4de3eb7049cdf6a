#pragma once

#include <algorithm>
#include <random>

#include "node/bootstrap/look_schedule.h"
#include "node/bootstrap/rank_config.h"
#include "node/directory/directory.h"
#include "node/runtime/address.h"
#include "node/runtime/channel.h"
#include "node/runtime/networking.h"

namespace holdfast::core {

// How long start-up waits for one answer before it reconsiders.
inline constexpr Duration kAnswerTimeout = 2s;

// Runs the reactor until `ready()` or `until`, and returns ready(). Throws StartError if
// interrupted.
bool wait_interruptibly(Reactor& reactor, absl::FunctionRef<bool()> ready, Time until,
                        const std::function<bool()>& interrupted);

// Makes one call as a guest. Nothing if no outcome comes in time.
std::optional<Outcome> ask_gateway(Reactor& reactor, Channel& gateway, Call call,
                                   const std::function<bool()>& interrupted);

// The view in an outcome of Op::kView or Op::kJoin, or null.
ViewPtr view_in(const std::optional<Outcome>& outcome);

// The secret of one run of a job that meets at a rendezvous. A requeued job may well have the same
// HOLDFAST_SECRET and port, which survivors of its earlier runs must not get through with.
Secret rendezvous_secret(const RankConfig& config, uint32_t run);

// The secret with which `job` has met, if that was made from this rank's HOLDFAST_SECRET.
std::optional<Secret> rendezvous_of(const RankConfig& config, const JobRecord& job);
inline constexpr uint32_t kMaxGuessedRuns = 32;

// The record of the job that a rank has described, which was launched with the secret `meeting`.
JobRecord running_job_of(const Progress& progress, const Secret& meeting, std::string host);

// What the steps of one rank's start share. They run on the opening thread, and answer the
// listener whenever they wait.
class StartContext {
 public:
  // Starts to listen. Throws StartError.
  StartContext(const RankConfig& config, Networking& net);
  StartContext(const StartContext&) = delete;
  StartContext& operator=(const StartContext&) = delete;
  ~StartContext();

  bool wait(absl::FunctionRef<bool()> ready, Duration longest);
  void sleep(Duration length) {
    wait([] { return false; }, length);
  }
  [[nodiscard]] bool callers_have_news() const {
    return std::ranges::any_of(callers, &Channel::has_news);
  }
  // Between half of `length` and all of it, so that ranks do not act in step.
  Duration scatter(Duration length);
  [[nodiscard]] bool expired() const { return net.reactor.now() >= deadline_; }
  [[nodiscard]] Duration time_left() const { return deadline_ - net.reactor.now(); }
  void renew_deadline() { deadline_ = after(net.reactor.now(), config.open_timeout); }
  // Throws, saying that `obstacle` outlasted the timeout.
  [[noreturn]] void time_out() const;
  [[nodiscard]] std::string timeout_text() const;

  ChannelPtr dial(const Secret& secret, Purpose purpose, Member to, const Address& address);

  enum class ProbeResult : uint8_t { kAnswers, kSilent, kRefuses };
  // Whether another process that is `who` listens at `address`.
  ProbeResult probe(const Secret& secret, Member who, const Address& address);
  [[noreturn]] void reject_duplicate(const Address& other) const;

  // This rank's address: the setting, or else the IP from which `channel` got through.
  [[nodiscard]] Address address_behind(const Channel& channel) const;
  [[nodiscard]] bool is_on_this_host(const Address& address) const;
  [[nodiscard]] MachineFacts machine_facts() const;
  // How often a waiting rank asks rank 0, which then answers a few thousand times a second.
  [[nodiscard]] Duration poll_interval() const;

  const RankConfig& config;
  Networking& net;
  const Directory directory{config.dir};
  LookSchedule looks{config.dir, config.rank, config.size};
  const std::vector<Interface> interfaces = host_interfaces();
  const std::optional<Meeting> rendezvous;  // From HOLDFAST_RENDEZVOUS instead of a file.
  const Member launch_self{{config.rank}, {}};
  const uint64_t process = random_number() | 1;
  std::vector<ChannelPtr> callers;       // Other ranks that have dialed this one to start the job.
  std::function<void()> answer_callers;  // If set, runs throughout every wait.
  std::string obstacle;                  // What the start waits for now, and what to do about it.
  std::optional<JobRecord> running_job;  // What one of its ranks has told rank 0's rendezvous.

 private:
  void hear_of_running_job();

  Time deadline_;
  Time report_at_;  // A start that is held up says why, once, long before it times out.
  std::minstd_rand random_{static_cast<uint32_t>(process)};
};

}  // namespace holdfast::core
