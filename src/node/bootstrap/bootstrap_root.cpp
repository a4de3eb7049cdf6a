#include "node/bootstrap/bootstrap_root.h"

#include <fmt/format.h>

#include "node/bootstrap/absent_ranks.h"
#include "node/bootstrap/collector.h"
#include "node/bootstrap/memory_shares.h"
#include "node/bootstrap/node_names.h"
#include "node/bootstrap/outset_choice.h"
#include "node/directory/launcher_marks.h"
#include "node/directory/restart_notes.h"
#include "node/directory/rivals.h"
#include "node/runtime/address.h"
#include "node/runtime/presence.h"
#include "node/runtime/socket.h"
#include "protocol/kademlia/budget.h"
#include "protocol/membership/view/announcements.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxAddresses = 8;
constexpr Duration kReviewInterval = 100ms;
constexpr size_t kMostDeputies = 3;
constexpr int kMaxNamedRuns = 12;

std::string copies_text(uint32_t copies) { return copies == 0 ? "unset" : std::to_string(copies); }

bool may_restore_same(const Registration& rank, const RestoreSource& agreed) {
  if (rank.snapshot_id == kUnreadSnapshot || agreed.id == kUnreadSnapshot) {
    return rank.snapshot_id != 0 && agreed.id != 0;
  }
  return rank.snapshot_id == agreed.id && rank.first_generation == agreed.first_generation;
}

}  // namespace

BootstrapRoot::BootstrapRoot(StartContext& start)
    : start_(start),
      meeting_{.secret = start.rendezvous ? start.rendezvous->secret : random_secret(),
               .host = host_name(),
               .batch_job = config_.batch_job,
               .root = {config_.rank}},
      ranks_(config_.size),
      machines_(config_.size) {
  const Address& source = start.net.identity.source;
  const uint16_t port = start.net.listener->port();
  for (const Interface& interface :
       has_ip(source) ? std::vector{interface_with(source, start.interfaces)} : start.interfaces) {
    if (meeting_.addresses.size() == kMaxAddresses) break;
    meeting_.addresses.push_back({interface.address.ip, port});
    meeting_.interfaces.push_back(interface.name);
  }
  if (meeting_.addresses.empty()) {
    throw StartError(fmt::format("{} has no network interface that is up", meeting_.host));
  }
  ranks_[config_.rank] = {.rank = meeting_.root,
                          .site = config_.site,
                          .address = {source.ip, port},
                          .fixed = has_ip(source),
                          .process = start.process,
                          .budget = config_.fixed_budget(),
                          .has_series = config_.has_series,
                          .restarts = config_.restarts,
                          .shares_directory = !start.rendezvous && !config_.dir.empty()};
  machines_[config_.rank] = start.machine_facts();
}

bool BootstrapRoot::inherit(const std::vector<Registration>& estate) {
  std::vector<Registration> known(config_.size);
  std::vector<Rank> suspects;
  for (const Registration& each : estate) {
    if (each.rank.value >= config_.size || each.rank == meeting_.root) continue;
    known[each.rank.value] = each;
    suspects.push_back(each.rank);
  }
  for (const Rank rank : unreachable_among(start_, meeting_.secret, known, suspects)) {
    inherited_.insert(rank);
    ranks_[rank.value] = std::move(known[rank.value]);
    machines_[rank.value] = std::move(ranks_[rank.value].machine);
    ++arrived_;
  }
  return inherited_.contains({0});
}

ViewPtr BootstrapRoot::run(absl::FunctionRef<bool()> called_off, IsOver is_over) {
  try {
    return gather(called_off) ? launch(is_over) : nullptr;
  } catch (const Displaced&) {
    start_.net.identity.meeting.reset();
    return nullptr;
  }
}

bool BootstrapRoot::gather(absl::FunctionRef<bool()> called_off) {
  Identity& identity = start_.net.identity;
  identity.meeting = meeting_.secret;
  identity.self = start_.launch_self;
  has_run_ = true;
  start_.answer_callers = [this] { answer_callers(); };
  LauncherMarks(config_.dir).forget_exits();
  start_.directory.publish(meeting_);
  for (bool complete = false; !complete;) {
    start_.obstacle = describe_missing();
    complete = start_.wait([&] { return arrived_ == config_.size || !meeting_.failure.empty(); },
                           kReviewInterval);
    check_meeting_is_ours();
    if (called_off()) {
      if (meeting_is_ours()) start_.directory.remove_meeting();
      if (!start_.rendezvous) identity.meeting.reset();
      return false;
    }
    if (!complete && meeting_.failure.empty()) meeting_.failure = exit_before_arrival();
    if (!complete && start_.expired()) meeting_.failure = start_.timeout_text();
    if (!meeting_.failure.empty()) fail(meeting_.failure);
  }
  return true;
}

// The heir is the first rank that may be one, from another node if there is any.
std::vector<Registration> BootstrapRoot::estate_for(const Registration& rank) {
  if (!may_have_heir()) return {};
  Registration& zero = ranks_.front();
  Rank& heir = meeting_.heir;
  const auto shares_node = [&](const Registration& each) {
    return each.process != 0 && each.site.node == zero.site.node;
  };
  if (rank.rank != heir &&
      (heir != Rank{0} && (shares_node(rank) || !shares_node(ranks_[heir.value])))) {
    return {};
  }
  if (!zero.extents && config_.look_at_series) zero.extents = config_.look_at_series();
  if (!may_choose_for(zero, rank)) return {};
  heir = rank.rank;
  std::vector<Registration> estate;
  for (const Registration& each : ranks_) {
    if (shares_node(each)) estate.emplace_back(each).machine = machines_[each.rank.value];
  }
  return estate;
}

void BootstrapRoot::answer_callers() {
  std::erase_if(start_.callers, [&](const ChannelPtr& caller) {
    if (auto registration = caller->take<Registration>()) {
      caller->send(admit(std::move(*registration), *caller));
    } else if (auto batch = caller->take<Registrations>()) {
      RegistrationAnswers answers;
      for (Registration& each : batch->all) answers.all.push_back(admit(std::move(each), *caller));
      caller->send(answers);
    } else {
      return caller->has_news();
    }
    start_.net.reactor.send_all();
    return true;
  });
}

Progress BootstrapRoot::admit(Registration registration, const Channel& channel) {
  // A rank of another job fails alone. Rank 0 may have been started by hand, and not know the job.
  BatchJob& job = meeting_.batch_job;
  if (!job.id.empty() && !job.admits(registration.batch_job)) {
    return {Progress::Stage::kFailed, job.refusal_of(registration.batch_job)};
  }
  if (meeting_.failure.empty()) meeting_.failure = disagreement(registration);
  if (!meeting_.failure.empty()) return {Progress::Stage::kFailed, meeting_.failure};

  Registration& held = ranks_[registration.rank.value];
  const Address local = local_address(channel.socket());
  if (held.process != 0 && held.process != registration.process &&
      held.process != registration.replaces) {
    const Address& address = held.address;
    const bool here = !held.fixed && start_.is_on_this_host(address);
    return {
        Progress::Stage::kTaken, {}, {here ? local.ip : address.ip, address.port}, held.process};
  }
  if (held.process == 0) ++arrived_;
  has_newcomer_ = has_newcomer_ || held.process != registration.process;
  unheard_.erase(registration.rank);
  inherited_.erase(registration.rank);
  held = std::move(registration);
  machines_[held.rank.value] = std::move(held.machine);
  if (agreed_.id == kUnreadSnapshot && held.snapshot_id != kUnreadSnapshot) {
    agreed_ = {.id = held.snapshot_id, .first_generation = held.first_generation};
    first_reader_ = held.rank;
  }
  if (job.id.empty()) job = held.batch_job;
  const Address remote = remote_address(channel.socket());
  if (!has_ip(reached_at_) && has_ip(remote) && !start_.is_on_this_host(remote)) {
    reached_at_ = local;
  }
  // With a rendezvous, this is how a rank learns where to ask from now on.
  const Rank first = collector_of(held.rank, config_.size);
  const Address& collector = ranks_[first.value].address;
  const bool collects = first != Rank{0} && !inherited_.contains(first) && has_ip(collector) &&
                        !start_.is_on_this_host(collector);
  return {.reason = start_.obstacle,
          .address = collects ? collector : Address{},
          .trial = tree_ ? tree_->trial() : Trial{},
          .question = held.rank == deputy_ ? question_ : std::nullopt,
          .estate = estate_for(held)};
}

std::string BootstrapRoot::disagreement(const Registration& theirs) const {
  const uint32_t rank = config_.numbering.in_program(theirs.rank);
  if (theirs.size != config_.size || theirs.rank.value >= config_.size) {
    if (config_.numbering.has_thin_ranks()) {
      return "a rank has another HOLDFAST_SIZE, HOLDFAST_STORERS or HOLDFAST_RANKS_PER_NODE than "
             "rank 0; give every rank the same";
    }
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
  if (theirs.limits != config_.hash_of_limits()) {
    return fmt::format("rank {} and rank 0 differ in HOLDFAST_LIMITS; give every rank the same",
                       rank);
  }
  if (!may_restore_same(theirs, agreed_)) {
    return fmt::format(
        "rank {} and rank {} do not restore the same snapshot; give every rank the same "
        "HOLDFAST_RESTORE, on a file system that all nodes share",
        rank, config_.numbering.in_program(first_reader_));
  }
  if (theirs.has_series && !config_.has_series) {
    return fmt::format(
        "rank {} has HOLDFAST_SNAPSHOT_DIR, but rank 0 has none; give every rank the same", rank);
  }
  return {};
}

std::string BootstrapRoot::describe_missing() const {
  std::string runs;
  int count = 0;
  for (uint32_t rank = 0; rank < config_.size && count <= kMaxNamedRuns; ++rank) {
    if (ranks_[rank].process != 0) continue;
    const uint32_t first = rank;
    while (rank + 1 < config_.size && ranks_[rank + 1].process == 0) ++rank;
    if (count++ > 0) runs += ", ";
    if (count > kMaxNamedRuns) {
      runs += "...";
    } else {
      runs += std::to_string(config_.numbering.in_program({first}));
      if (first != rank) runs += fmt::format("-{}", config_.numbering.in_program({rank}));
    }
  }
  const uint32_t missing = config_.size - arrived_;
  return fmt::format(
      "{} {} never arrived ({} of {}); check that the launcher started every rank, with the same "
      "HOLDFAST_DIR, on a node that can reach {}",
      missing == 1 ? "rank" : "ranks", runs, missing, config_.size,
      address_text(meeting_.addresses.front()));
}

std::string BootstrapRoot::exit_before_arrival() const {
  for (const auto& [programs, text] : LauncherMarks(config_.dir).exits()) {
    const Rank rank = config_.numbering.in_store(programs.value);
    if (rank.value < config_.size && ranks_[rank.value].process == 0) return text;
  }
  return {};
}

// Two processes that both take themselves for rank 0 can publish at once. The later one stays.
void BootstrapRoot::check_meeting_is_ours() {
  const auto published = start_.directory.read_meeting();
  if (published && published->secret == meeting_.secret) {
    if (published->heir != meeting_.heir) start_.directory.update(meeting_);
  } else if (!published || meeting_.batch_job.supersedes(published->batch_job) ||
             published->root != Rank{0}) {
    if (meets_by_file()) throw Displaced();
    start_.directory.publish(meeting_);
  } else if (!published->addresses.empty()) {
    if (is_heir()) throw Displaced();
    start_.reject_duplicate(published->addresses.front());
  } else if (meeting_.failure.empty()) {
    meeting_.failure = published->failure;  // The launcher has called the start off.
  }
}

std::vector<Network> BootstrapRoot::networks() const {
  std::vector<Interface> leaders;
  for (const Address& address : meeting_.addresses) {
    leaders.push_back(interface_with(address, start_.interfaces));
  }
  if (!has_ip(reached_at_)) {
    // The job is on one host, where any address works. The best one also lets guests attach from
    // other hosts.
    std::ranges::stable_partition(leaders, &Interface::up);
    Network network{leaders.front()};
    for (const Registration& rank : ranks_) {
      network.addresses.push_back({rank.fixed || inherited_.contains(rank.rank)
                                       ? rank.address.ip
                                       : network.leader.address.ip,
                                   rank.address.port});
    }
    return {network};
  }
  if (start_.rendezvous) return {network_of(interface_with(reached_at_, start_.interfaces), 0)};
  std::vector<Network> found;
  for (size_t index = 0; index < leaders.size(); ++index) {
    if (!is_loopback(leaders[index].address)) found.push_back(network_of(leaders[index], index));
  }
  return found;
}

// `index` is that of the ranks' attachments.
Network BootstrapRoot::network_of(const Interface& leader, size_t index) const {
  Network network{leader};
  for (uint32_t rank = 0; rank < config_.size; ++rank) {
    const Registration& theirs = ranks_[rank];
    if (rank == config_.rank || inherited_.contains({rank})) {
      network.addresses.push_back(
          {(rank == config_.rank ? leader.address : theirs.address).ip, theirs.address.port});
      continue;
    }
    const auto [kind, address] =
        index < theirs.attachments.size() ? theirs.attachments[index] : Attachment{};
    if (kind == Attachment::Kind::kNone) {
      network.fault = theirs.fixed
                          ? fmt::format("HOLDFAST_ADDRESS puts rank {} on another network, at {}",
                                        rank, ip_text(theirs.address))
                          : fmt::format("rank {}, on {:?}, is not on it", rank, theirs.site.node);
      break;
    }
    if (kind == Attachment::Kind::kRouted && !network.routed) network.routed = Rank{rank};
    network.addresses.push_back(
        {has_ip(address) ? address.ip : leader.address.ip, theirs.address.port});
  }
  return network;
}

// If half of the ranks are in their first life, the launcher has had no store yet, so the record is
// older. Fewer may be those that a job has started without, and rank 0 or its heir may be one.
std::optional<DeadJob> BootstrapRoot::dead_job() const {
  const uint32_t restarts = ranks_.front().restarts.value_or(0);
  const auto is_first_life = [&](const Registration& rank) {
    return rank.restarts.value_or(restarts) == 0;
  };
  if (!may_be_absent(std::ranges::count_if(ranks_, is_first_life), config_.size)) {
    return std::nullopt;
  }
  const std::optional<JobRecord> job = start_.directory.read_job();
  if (!job) return DeadJob{.restarts = restarts};
  const JobIdentity identity = job->identity.value_or(JobIdentity{meeting_.batch_job});
  if (identity.batch_job != meeting_.batch_job) return std::nullopt;
  return DeadJob{job->launch().value, identity.snapshot_id, job->finished, restarts};
}

// Nothing if the deputy has not come for the question, as it may have died since it arrived.
std::optional<OutsetAnswer> BootstrapRoot::ask_deputy(Rank deputy, const OutsetQuestion& question) {
  const std::optional<OutsetAnswer>& answer = ranks_[deputy.value].answer;
  deputy_ = deputy;
  question_ = question;
  unheard_.insert(deputy);
  if (start_.wait([&] { return !unheard_.contains(deputy); },
                  kAnswerTimeout + start_.poll_interval())) {
    start_.wait([&] { return answer || !meeting_.failure.empty(); }, start_.time_left());
  }
  question_.reset();
  return answer;
}

Outset BootstrapRoot::choose_outset() {
  if (!config_.choose_outset) return {config_.first_generation, {.source = {config_.snapshot_id}}};
  OutsetQuestion question;
  try {
    question.dead = dead_job();
  } catch (const StartError& error) {
    fail(error.what());
  }
  ranks_[config_.rank].extents = config_.look_at_series();
  question.furthest = furthest_extents(ranks_);
  if (meets_by_file()) question.meeting = launch_of(meeting_.secret).value;
  const OutsetAnswer own = answer_outset_question(start_, question);
  if (own.failure.empty()) return own.outset;
  if (meets_by_file() && !meeting_is_ours()) throw Displaced();
  for (std::vector asked{meeting_.root};
       own.could_not_read && asked.size() <= kMostDeputies && !start_.expired();) {
    const std::optional<Rank> deputy = next_deputy(ranks_, asked);
    if (!deputy) break;
    asked.push_back(*deputy);
    const std::optional<OutsetAnswer> answer = ask_deputy(*deputy, question);
    if (!meeting_.failure.empty()) fail(meeting_.failure);
    if (!answer || answer->could_not_read) continue;
    if (!answer->failure.empty()) fail(answer->failure);
    if (config_.log) {
      config_.log(fmt::format("rank {} has chosen what to restore, as rank 0 could not: {}",
                              deputy->value, own.failure));
    }
    return answer->outset;
  }
  fail(own.failure);
}

// Leaves the ranks ready to run on the best network that connects them all, or says why none does.
std::optional<std::string> BootstrapRoot::prepare_on_a_network(const Outset& outset,
                                                               uint64_t launch_id,
                                                               const std::vector<Rank>& absent) {
  has_newcomer_ = false;
  std::vector<Site> sites;
  std::vector<MemoryShare> shares = memory_shares(machines_);
  const std::vector<uint64_t> budgets = memory_budgets(ranks_, shares);
  for (const Registration& rank : ranks_) {
    sites.push_back(rank.site);
    if (!has_ip(reached_at_) || !rank.fixed || !is_loopback(rank.address)) continue;
    fail(fmt::format(
        "rank {} listens on the loopback address {}, but the job spans several hosts; unset "
        "HOLDFAST_ADDRESS, or name an interface that all nodes share",
        rank.rank.value, ip_text(rank.address)));
  }
  if (std::ranges::count(shares, shares[0]) == std::ssize(shares)) shares.resize(1);
  std::vector<Kernel> kernels;
  std::vector<ListenerId> listeners;
  for (const MachineFacts& machine : machines_) {
    kernels.push_back(kernel_of(machine.kernel));
    listeners.push_back(machine.listener);
  }
  std::vector<Network> all = networks();
  const std::vector<Network*> order = trial_order(all);
  Trial trial{launch_id};
  for (Network* network : order) {
    trial.last = ++trial.number == order.size();
    Roster roster{{},     network->addresses, budgets,      kernels, outset,
                  absent, listeners,          meeting_.root};
    roster.outset.plan.memory_shares = shares;
    try {
      roster.sites = name_machines(sites, machines_, network->addresses);
    } catch (const std::invalid_argument& error) {
      fail(error.what());
    }
    Progress progress =
        tree_.emplace(start_, meeting_.secret, EncodedRoster{trial, encode_value(roster)})
            .prepare();
    if (progress.stage == Progress::Stage::kReady) {
      const View& view = *tree_->view();
      const std::string shortfall = describe_capacity(view.layout(), budgets, view.codes_blocks());
      if (!shortfall.empty() && config_.log_later) config_.log_later(shortfall);
      if (network != &all.front() && config_.log) {
        config_.log(fmt::format("the job uses {}, not {}", network->leader.text(),
                                describe_faults({all.data(), network})));
      }
      return std::nullopt;
    }
    if (progress.stage == Progress::Stage::kFailed) fail(std::move(progress.reason));
    network->fault = std::move(progress.reason);
    // The fault may have been the death of a process that has been replaced since.
    if (start_.expired() || has_newcomer_) break;
  }
  return fmt::format(
      "no network connects all ranks: not {}; if they all still run, set HOLDFAST_ADDRESS to an "
      "interface that all nodes share, and HOLDFAST_PORTS to ports that no firewall blocks",
      describe_faults(all));
}

// A rank behind a firewall cannot be dialed, but registers again. One that is still passing a
// roster on does not register, but can be dialed.
std::vector<Rank> BootstrapRoot::find_absent() {
  for (Rank rank{1}; rank.value < config_.size; rank = rank.next()) unheard_.insert(rank);
  unheard_.erase(meeting_.root);
  start_.wait([&] { return unheard_.empty(); }, kAnswerTimeout + start_.poll_interval());
  std::vector<Rank> absent = unreachable_among(start_, meeting_.secret, ranks_,
                                               std::vector(unheard_.begin(), unheard_.end()));
  std::erase_if(absent, [&](Rank rank) { return !unheard_.contains(rank); });
  if (is_heir()) absent.insert(absent.begin(), Rank{0});
  return absent;
}

// An heir waits, as all is well if rank 0 is started again.
void BootstrapRoot::refuse_if_too_few(const std::vector<Rank>& absent) {
  if (absent.empty() || can_start_without(*tree_->view(), absent)) return;
  start_.obstacle =
      fmt::format("{} arrived and then died or lost touch, and too few ranks are left to start",
                  describe_ranks(tree_->view()->layout(), absent, config_.numbering));
  while (is_heir() && !start_.expired() && meeting_.failure.empty()) {
    start_.sleep(kReviewInterval);
    check_meeting_is_ours();
    if (!LauncherMarks(config_.dir).exits().empty()) break;
  }
  fail(meeting_.failure.empty() ? start_.obstacle : meeting_.failure);
}

void BootstrapRoot::prepare(const Outset& outset) {
  std::vector<Rank> absent(inherited_.begin(), inherited_.end());
  std::set<std::string> faults;  // Of the tries since the ranks last changed.
  // Each try has its own ID. A rank that was only cut off may hold an earlier try's roster, and
  // must join as a restart.
  for (uint64_t launch_id = start_.process;; launch_id = random_number() | 1) {
    const std::optional<std::string> fault = prepare_on_a_network(outset, launch_id, absent);
    if (!fault) break;
    if (!tree_ || start_.expired()) fail(*fault);
    const std::vector<Rank> before = std::exchange(absent, find_absent());
    check_meeting_is_ours();
    if (!meeting_.failure.empty()) fail(meeting_.failure);
    refuse_if_too_few(absent);
    // Only a fault that repeats is the network's, as a cut may have ended just now. A try says
    // nothing of the network while a rank may be paused. One behind a collector that is ready is
    // silent anyway.
    const auto may_be_paused = [&](Rank rank) {
      const Rank collector = collector_of(rank, config_.size);
      return (collector == Rank{0} || collector == rank) &&
             !std::ranges::binary_search(absent, rank);
    };
    const bool is_same =
        absent == before && !has_newcomer_ && std::ranges::none_of(unheard_, may_be_paused);
    if (!is_same) {
      faults.clear();
    } else if (!faults.insert(*fault).second) {
      fail(*fault);
    }
  }
  refuse_if_too_few(absent);
  if (absent.empty() || !config_.log) return;
  config_.log(fmt::format("the job starts without {}, which arrived and then died or lost touch",
                          describe_ranks(tree_->view()->layout(), absent, config_.numbering)));
}

// A job that runs has restored its record by now, but one that is paused cannot.
void BootstrapRoot::refuse_unrecorded_job() {
  if (config_.dir.empty()) return;
  if (const std::vector<Directory> rivals = rivals_in(start_.directory); !rivals.empty()) {
    fail(describe_rivals(start_.directory, rivals));
  }
  remove_rival_folders(start_.directory);
  const PresenceWatch job(LauncherMarks(config_.dir).job_name());
  const pid_t process = job.holder_that_shares(config_.dir);
  if (process == 0 || start_.directory.read_job()) return;
  fail(fmt::format(
      "a job still runs in {:?}, though its record has been removed: process {} on {:?} is one of "
      "its ranks; end that job, or give each job its own HOLDFAST_DIR",
      config_.dir, process, meeting_.host));
}

ViewPtr BootstrapRoot::launch(IsOver is_over) {
  refuse_unrecorded_job();
  start_.obstacle =
      "every rank arrived, but rank 0 had yet to learn whether another store still saves in "
      "HOLDFAST_SNAPSHOT_DIR, and what to resume from; raise HOLDFAST_TIMEOUT";
  const Outset outset = choose_outset();
  start_.obstacle =
      "every rank arrived, but some had yet to take the list of ranks; raise HOLDFAST_TIMEOUT";
  prepare(outset);
  if (config_.on_proposed) config_.on_proposed(*tree_->view());
  // Recorded before any rank runs, so that a restart can never take a live job for none. Of the
  // processes that have come this far in one directory, only one is granted the record.
  JobRecord record = record_of(tree_->secret(), *tree_->view());
  record.identity = {meeting_.batch_job, outset.plan.source.id, only_kernel(machines_)};
  if (std::ranges::all_of(ranks_, &Registration::shares_directory)) {
    write_first_note(config_.dir, record.secret);
  }
  std::optional<JobRecord> replaced;
  const bool granted = start_.directory.revise_job(
      [&](const std::optional<JobRecord>& old) {
        replaced = old;
        return !old || is_over(*old) ? std::optional(record) : std::nullopt;
      },
      meets_by_file() ? std::optional(meeting_.secret) : std::nullopt);
  if (!granted) {
    remove_notes(config_.dir, record.secret);
    if (meets_by_file()) check_meeting_is_ours();
    if (!meeting_.failure.empty()) fail(meeting_.failure);
    fail(fmt::format(
        "rank 0 is already running, and has just launched a job in {:?}; give each process its "
        "own HOLDFAST_RANK, and each job its own HOLDFAST_DIR",
        start_.directory.path()));
  }
  start_.directory.remove_meeting();
  tree_->conclude({Progress::Stage::kLaunched});
  if (replaced) remove_notes(config_.dir, replaced->secret);
  return tree_->view();
}

// Stays until each waiting rank has asked once more, so that all of them learn the reason.
void BootstrapRoot::fail(std::string reason) {
  meeting_.failure = std::move(reason);
  if (tree_) tree_->conclude({Progress::Stage::kFailed, meeting_.failure});
  start_.directory.update(meeting_);
  start_.sleep(2 * start_.poll_interval());
  throw StartError(meeting_.failure);
}

}  // namespace holdfast::core
