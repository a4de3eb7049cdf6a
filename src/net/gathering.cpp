#include "net/gathering.h"

#include <fmt/format.h>

#include "net/address.h"
#include "net/launch_tree.h"
#include "net/socket.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxAddresses = 8;
constexpr Duration kReviewInterval = 100ms;
constexpr int kMaxNamedRuns = 12;

std::string copies_text(uint32_t copies) { return copies == 0 ? "unset" : std::to_string(copies); }

}  // namespace

Gathering::Gathering(Opening& opening)
    : opening_(opening),
      meeting_{.secret = opening.arranged ? opening.arranged->secret : random_secret(),
               .host = host_name()},
      roster_{std::vector<Site>(config_.size), std::vector<Address>(config_.size)},
      processes_(config_.size) {
  const Address& source = opening.station.identity.source;
  const uint16_t port = opening.station.listener->port();
  for (const Address& address : has_ip(source) ? std::vector{source} : host_addresses()) {
    if (meeting_.addresses.size() < kMaxAddresses) meeting_.addresses.push_back({address.ip, port});
  }
  if (meeting_.addresses.empty()) {
    throw StartError(fmt::format("{} has no network interface that is up", meeting_.host));
  }
  roster_.sites[0] = config_.site;
  roster_.addresses[0] = {source.ip, port};
  processes_[0] = opening.process;
}

ViewPtr Gathering::run(absl::FunctionRef<bool()> called_off) {
  Identity& identity = opening_.station.identity;
  identity.secret = meeting_.secret;
  identity.self = opening_.launch_self;
  opening_.answer_callers = [this] { answer_callers(); };
  opening_.directory.write(meeting_);
  for (bool complete = false; !complete;) {
    opening_.obstacle = describe_missing();
    complete = opening_.wait([&] { return arrived_ == config_.size || !meeting_.failure.empty(); },
                             kReviewInterval);
    check_meeting_is_ours();
    if (called_off()) {
      opening_.directory.remove_meeting();
      identity.secret = random_secret();
      return nullptr;
    }
    if (!complete && opening_.expired()) meeting_.failure = opening_.timeout_text();
    if (!meeting_.failure.empty()) fail();
  }
  return launch();
}

void Gathering::answer_callers() {
  std::erase_if(opening_.callers, [&](const ChannelPtr& caller) {
    const auto registration = caller->take<Registration>();
    if (!registration) return caller->has_news();
    caller->send(admit(*registration, *caller));
    opening_.station.reactor.send_all();
    return true;
  });
}

Progress Gathering::admit(const Registration& registration, const Channel& channel) {
  if (meeting_.failure.empty()) meeting_.failure = disagreement(registration);
  if (!meeting_.failure.empty()) return {Progress::Stage::kFailed, meeting_.failure};

  const uint32_t rank = registration.rank.value;
  uint64_t& process = processes_[rank];
  const Address local = local_address(channel.socket());
  if (process != 0 && process != registration.process && process != registration.replaces) {
    const Address& held = roster_.addresses[rank];
    return {Progress::Stage::kTaken, {}, {has_ip(held) ? held.ip : local.ip, held.port}, process};
  }
  if (process == 0) ++arrived_;
  process = registration.process;
  roster_.sites[rank] = registration.site;
  roster_.addresses[rank] = registration.address;
  if (!has_ip(reached_at_) && !within_host(channel.socket())) reached_at_ = local;
  return {Progress::Stage::kWaiting, opening_.obstacle};
}

std::string Gathering::disagreement(const Registration& theirs) const {
  const uint32_t rank = theirs.rank.value;
  if (theirs.size != config_.size || rank >= config_.size) {
    return fmt::format(
        "rank {} has HOLDFAST_SIZE {}, but rank 0 has {}; give every rank the same, and each job "
        "its own HOLDFAST_DIR",
        rank, theirs.size, config_.size);
  }
  if (theirs.copies != config_.copies) {
    return fmt::format(
        "rank {} has HOLDFAST_COPIES {}, but rank 0 has {}; give every rank the same", rank,
        copies_text(theirs.copies), copies_text(config_.copies));
  }
  if (theirs.first_generation != config_.first_generation) {
    return fmt::format(
        "rank {} and rank 0 do not restore the same snapshot; give every rank the same "
        "HOLDFAST_RESTORE, on a file system that all nodes share",
        rank);
  }
  return {};
}

std::string Gathering::describe_missing() const {
  std::string runs;
  int count = 0;
  for (uint32_t rank = 0; rank < config_.size && count <= kMaxNamedRuns; ++rank) {
    if (processes_[rank] != 0) continue;
    const uint32_t first = rank;
    while (rank + 1 < config_.size && processes_[rank + 1] == 0) ++rank;
    if (count++ > 0) runs += ", ";
    if (count > kMaxNamedRuns) {
      runs += "...";
    } else {
      runs += first == rank ? std::to_string(rank) : fmt::format("{}-{}", first, rank);
    }
  }
  const uint32_t missing = config_.size - arrived_;
  return fmt::format(
      "{} {} never arrived ({} of {}); check that the launcher started every rank, with the same "
      "HOLDFAST_DIR, on a node that can reach {}",
      missing == 1 ? "rank" : "ranks", runs, missing, config_.size,
      address_text(meeting_.addresses.front()));
}

// Two processes that both take themselves for rank 0 can publish at once. The later one stays.
void Gathering::check_meeting_is_ours() {
  const auto published = opening_.directory.read_meeting();
  if (!published) {
    opening_.directory.write(meeting_);
  } else if (published->secret != meeting_.secret && !published->addresses.empty()) {
    opening_.reject_duplicate(published->addresses.front());
  } else if (published->addresses.empty() && meeting_.failure.empty()) {
    meeting_.failure = published->failure;  // The launcher has called the start off.
  }
}

void Gathering::settle_addresses() {
  Address own = roster_.addresses[0];
  if (!has_ip(own)) own = has_ip(reached_at_) ? reached_at_ : meeting_.addresses.front();
  for (uint32_t rank = 0; rank < config_.size; ++rank) {
    Address& address = roster_.addresses[rank];
    if (!has_ip(address)) address.ip = own.ip;
    if (!has_ip(reached_at_) || !is_loopback(address)) continue;
    meeting_.failure = fmt::format(
        "rank {} listens on the loopback address {}, but the job spans several hosts; unset "
        "HOLDFAST_ADDRESS, or name an interface that all nodes share",
        rank, ip_text(address));
    fail();
  }
}

ViewPtr Gathering::launch() {
  settle_addresses();
  opening_.obstacle =
      "every rank arrived, but some had yet to take the list of ranks; raise HOLDFAST_TIMEOUT";
  LaunchTree tree(opening_);
  const Progress progress = tree.prepare({encode_value(roster_)});
  if (progress.stage != Progress::Stage::kReady) {
    tree.conclude(progress);
    meeting_.failure = progress.reason;
    fail();
  }
  // Recorded before any rank runs, so that a restart can never take a live job for none.
  opening_.directory.write(record_of(meeting_.secret, *tree.view()));
  opening_.directory.remove_meeting();
  tree.conclude({Progress::Stage::kLaunched});
  return tree.view();
}

// Stays until each waiting rank has asked once more, so that all of them learn the reason.
void Gathering::fail() {
  opening_.directory.write(meeting_);
  opening_.sleep(2 * opening_.poll_interval());
  throw StartError(meeting_.failure);
}

}  // namespace holdfast::core
