#include "node/bootstrap/start_context.h"

#include <fmt/format.h>

#include "node/bootstrap/node_names.h"
#include "node/runtime/address.h"
#include "node/runtime/socket.h"

namespace holdfast::core {
namespace {

constexpr Duration kInterruptInterval = 100ms;
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kQuietWait = 10s;
constexpr size_t kMinSecretBytes = 16;
constexpr size_t kMaxHostAddresses = 64;

std::optional<Meeting> meeting_of(const RankConfig& config) {
  if (config.rendezvous.empty()) return std::nullopt;
  if (config.secret.size() < kMinSecretBytes) {
    throw StartError(fmt::format(
        "HOLDFAST_RENDEZVOUS needs a HOLDFAST_SECRET of at least {} characters, new for each job; "
        "make one with `openssl rand -hex 16`",
        kMinSecretBytes));
  }
  return Meeting{rendezvous_secret(config, config.batch_job.run),
                 config.rendezvous,
                 {resolve_rendezvous(config.rendezvous)}};
}

}  // namespace

Secret rendezvous_secret(const RankConfig& config, uint32_t run) {
  return secret_from(fmt::format("{} {}", std::max(run, 1U), config.secret));
}

std::optional<Secret> rendezvous_of(const RankConfig& config, const JobRecord& job) {
  if (config.rendezvous.empty()) return std::nullopt;
  std::vector<uint32_t> runs{config.batch_job.run};
  if (job.identity) runs.push_back(job.identity->batch_job.run);
  for (uint32_t run = 1; run <= 1 + kMaxGuessedRuns; ++run) runs.push_back(run);
  for (const uint32_t run : runs) {
    const Secret meeting = rendezvous_secret(config, run);
    if (is_launch_of(job.secret, meeting)) return meeting;
  }
  return std::nullopt;
}

JobRecord running_job_of(const Progress& progress, const Secret& meeting, std::string host) {
  return {launch_secret(meeting, {progress.trial.leader}), std::move(host), progress.contacts};
}

bool wait_interruptibly(Reactor& reactor, absl::FunctionRef<bool()> ready, Time until,
                        const std::function<bool()>& interrupted) {
  if (!interrupted) return reactor.run_until(ready, until);
  do {
    if (interrupted()) throw StartError("interrupted while opening the store");
    if (reactor.run_until(ready, std::min(until, reactor.tick() + kInterruptInterval))) return true;
  } while (reactor.now() < until);
  return false;
}

std::optional<Outcome> ask_gateway(Reactor& reactor, Channel& gateway, Call call,
                                   const std::function<bool()>& interrupted) {
  const uint64_t number = random_number();
  gateway.send(GuestCall{number, std::move(call)});
  wait_interruptibly(
      reactor, [&] { return gateway.has_news(); }, reactor.tick() + kAnswerTimeout, interrupted);
  auto answer = gateway.take<GuestOutcome>();
  if (!answer || answer->number != number) return std::nullopt;
  return std::move(answer->outcome);
}

ViewPtr view_in(const std::optional<Outcome>& outcome) {
  if (!outcome || outcome->status != Status::kOk) return nullptr;
  auto image = decode_value<ViewImage>(outcome->value);
  if (!image) throw StartError("the job runs another version of Holdfast; use the same one here");
  return View::from_image(std::move(*image));
}

StartContext::StartContext(const RankConfig& config, Networking& net)
    : config(config),
      net(net),
      rendezvous(meeting_of(config)),
      deadline_(after(net.reactor.tick(), config.open_timeout)),
      report_at_(after(net.reactor.now(), kQuietWait)) {
  net.identity.source = resolve_setting(config.address);
  PortRange ports = config.ports;
  if (rendezvous) net.rendezvous = rendezvous->addresses.front();
  if (rendezvous && config.rank == 0) {
    ports.first = ports.last = net.rendezvous->port;
    net.identity.meeting = rendezvous->secret;
  }
  net.listener.emplace(net.reactor, net.identity,
                       listen_socket(net.identity.source, ports, config.rank));
  net.listener->on_connection = [this](ConnectionPtr connection) {
    if (connection->purpose() != Purpose::kStart) return;
    callers.push_back(std::make_unique<Channel>(std::move(connection)));
  };
}

StartContext::~StartContext() { net.listener->on_connection = nullptr; }

bool StartContext::wait(absl::FunctionRef<bool()> ready, Duration longest) {
  // Rank 1 speaks too, as rank 0 may be the one that is missing.
  if (config.rank <= 1 && config.log && !obstacle.empty() && net.reactor.now() >= report_at_) {
    report_at_ = kNever;
    config.log(fmt::format("rank {} is still waiting to start: {}", config.programs_rank().value,
                           obstacle));
  }
  const auto answer_and_check = [&] {
    hear_of_running_job();
    if (answer_callers) answer_callers();
    return ready();
  };
  return wait_interruptibly(net.reactor, answer_and_check, net.reactor.tick() + longest,
                            config.interrupted);
}

void StartContext::hear_of_running_job() {
  if (!rendezvous || config.rank != 0 || !net.identity.meeting) return;
  std::erase_if(callers, [&](const ChannelPtr& caller) {
    const std::optional<Progress> progress = caller->take<Progress>();
    if (progress) running_job = running_job_of(*progress, *net.identity.meeting, host_name());
    // Ranks that register before this one gathers a job are sent back to look for the old one.
    return progress || (!answer_callers && caller->has_news());
  });
}

Duration StartContext::scatter(Duration length) {
  return Duration(std::uniform_int_distribution(length.count() / 2, length.count())(random_));
}

std::string StartContext::timeout_text() const {
  return fmt::format("the job did not start within {:g} s: {}",
                     std::chrono::duration<double>(config.open_timeout).count(), obstacle);
}

void StartContext::time_out() const { throw StartError(timeout_text()); }

ChannelPtr StartContext::dial(const Secret& secret, Purpose purpose, Member to,
                              const Address& address) {
  net.reactor.tick();
  const Identity identity{secret, launch_self, net.identity.source};
  return std::make_unique<Channel>(Connection::dial(net.reactor, identity, purpose, to, address));
}

StartContext::ProbeResult StartContext::probe(const Secret& secret, Member who,
                                              const Address& address) {
  if (address.port == net.listener->port()) {
    // This process may have been given the very port of the one that it replaces.
    const Address& source = net.identity.source;
    if (has_ip(source) ? source.ip == address.ip : is_on_this_host(address))
      return ProbeResult::kRefuses;
  }
  const ChannelPtr channel = dial(secret, Purpose::kProbe, who, address);
  wait([&] { return channel->is_open() || channel->ended(); }, kProbeTimeout);
  if (channel->is_open()) return ProbeResult::kAnswers;
  return channel->refused() ? ProbeResult::kRefuses : ProbeResult::kSilent;
}

void StartContext::reject_duplicate(const Address& other) const {
  throw StartError(
      fmt::format("rank {} is already running, at {}; give each process its own HOLDFAST_RANK, and "
                  "each job its own HOLDFAST_DIR",
                  config.programs_rank().value, address_text(other)));
}

Address StartContext::address_behind(const Channel& channel) const {
  const Address& source = net.identity.source;
  return {has_ip(source) ? source.ip : local_address(channel.socket()).ip, net.listener->port()};
}

bool StartContext::is_on_this_host(const Address& address) const {
  return is_loopback(address) || !interface_with(address, interfaces).name.empty();
}

MachineFacts StartContext::machine_facts() const {
  MachineFacts facts{.named_by_user = !config.node_is_default,
                     .kernel = kernel_id(),
                     .memory_limits = config.memory_limits,
                     .listener = net.listener->id()};
  for (const Interface& interface : interfaces) {
    if (facts.addresses.size() < kMaxHostAddresses) facts.addresses.push_back(interface.address);
  }
  return facts;
}

Duration StartContext::poll_interval() const {
  return std::max<Duration>(200ms, config.size * 550us);
}

}  // namespace holdfast::core
