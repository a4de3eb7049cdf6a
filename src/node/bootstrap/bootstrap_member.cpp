#include "node/bootstrap/bootstrap_member.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "node/bootstrap/network.h"
#include "node/bootstrap/outset_choice.h"
#include "node/runtime/address.h"
#include "node/runtime/socket.h"

namespace holdfast::core {
namespace {

// A start by all-gather needs no directory, so one that cannot be read does not fail it.
bool holds_meeting(const Directory& directory, const Meeting& meeting) {
  try {
    const std::optional<Meeting> found = directory.read_meeting();
    return found && found->secret == meeting.secret;
  } catch (const StartError&) {
    return false;
  }
}

}  // namespace

BootstrapMember::BootstrapMember(StartContext& start, Meeting meeting)
    : start_(start), meeting_(std::move(meeting)), dial_order_(meeting_.addresses) {
  const RankConfig& config = start.config;
  registration_ = {
      .rank = {config.rank},
      .size = config.size,
      .copies = config.copies,
      .first_generation = config.first_generation,
      .snapshot_id = config.snapshot_id,
      // Ranks that share a communicator are one job, whatever started them.
      .batch_job = config.all_gather ? BatchJob{} : config.batch_job,
      .site = config.site,
      .machine = start.machine_facts(),
      .fixed = has_ip(start.net.identity.source),
      .process = start.process,
      .budget = config.fixed_budget(),
      .has_series = config.has_series,
      .restarts = config.restarts,
      .shares_directory =
          !start.rendezvous && (!config.all_gather || holds_meeting(start.directory, meeting_)),
      .limits = config.hash_of_limits()};
  if (meeting_.host == host_name()) {
    std::stable_partition(dial_order_.begin(), dial_order_.end(), is_loopback);
  }
  collector_rank_ = collector_of(registration_.rank, config.size);
  const bool by_files = !start.rendezvous && !config.all_gather;
  if (collector_rank_ == registration_.rank) {
    own_collector_.emplace(start, meeting_);
    if (by_files) own_collector_->publish(open_for_others());
  } else if (by_files && collector_rank_ != Rank{0} && !is_on_rank_zeros_host()) {
    // The collector may be asleep between two looks at the directory. If it is missing for longer,
    // rank 0 must still learn who else has arrived, to name the right ranks.
    look_until_ = start.net.reactor.tick() +
                  std::min(2 * (kAnswerTimeout + start.poll_interval()), config.open_timeout / 4);
  }
}

bool BootstrapMember::is_on_rank_zeros_host() const {
  return meeting_.addresses.empty() || start_.is_on_this_host(meeting_.addresses.front());
}

// A rank on rank 0's host does not collect. That would take no load off the host, and rank 0 would
// see only local callers and take the job for one of a single host.
std::optional<Address> BootstrapMember::open_for_others() {
  if (!own_collector_ || is_on_rank_zeros_host()) return std::nullopt;
  Identity& identity = start_.net.identity;
  const Address& zero = meeting_.addresses.front();
  const Address own = has_ip(identity.source) ? identity.source : route_source(zero);
  if (!has_ip(own)) return std::nullopt;
  identity.meeting = secret();
  identity.self = start_.launch_self;
  return Address{own.ip, start_.net.listener->port()};
}

void BootstrapMember::set_collector(const std::optional<Address>& address) {
  if (!own_collector_ && !collector_failed_) collector_ = address;
}

std::vector<Attachment> BootstrapMember::attachments() const {
  const Address& fixed = start_.net.identity.source;
  const Meeting& meeting = start_.rendezvous ? *start_.rendezvous : meeting_;
  std::vector<Attachment> found;
  for (const Address& address : meeting.addresses) {
    const size_t index = found.size();
    const Interface leader{index < meeting.interfaces.size() ? meeting.interfaces[index] : "",
                           address};
    // On rank 0's own host, the rendezvous may resolve to loopback.
    if (start_.rendezvous && start_.is_on_this_host(address)) {
      found.push_back({Attachment::Kind::kDirect, fixed});
    } else {
      const Address routed = has_ip(fixed) ? Address{} : route_source(address);
      found.push_back(attachment_to(leader, start_.interfaces, fixed, routed));
    }
  }
  return found;
}

ViewPtr BootstrapMember::run() {
  std::optional<Progress> progress = await_end();
  if (!progress && tree_) {
    // The parent and rank 0 have both gone. The job's record tells whether it was launched.
    const auto job = start_.directory.read_job();
    if (job && has_roster_of(*job)) progress = Progress{Progress::Stage::kLaunched};
  }
  if (!progress) return nullptr;
  if (!progress->contacts.empty()) {
    JobRecord job = running_job_of(*progress, secret(), meeting_.host);
    if (!has_roster_of(job)) {
      running_job_ = std::move(job);
      return nullptr;
    }
  }
  if (tree_) tree_->conclude(*progress);
  if (progress->stage == Progress::Stage::kFailed) throw StartError(progress->reason);
  if (!tree_) return nullptr;
  // An attempt to rejoin may have changed these since the roster came.
  start_.net.identity.secret = tree_->secret();
  start_.net.identity.self = start_.launch_self;
  return tree_->view();
}

// Registers again and again until the start has ended, or nobody is left to say that it has.
std::optional<Progress> BootstrapMember::await_end() {
  std::optional<Progress> end = await_parent({});
  while (!end) {
    std::optional<Progress> answer = register_once();
    if (!answer) {
      drop_parent_of_replaced_meeting();
      if (!parent_ && !heard_from_parent()) return std::nullopt;
    } else if (answer->stage == Progress::Stage::kWaiting) {
      start_.obstacle = answer->reason;
      keep_estate(std::move(answer->estate));
      if (answer->question && !registration_.answer) {
        registration_.answer = answer_outset_question(start_, *answer->question);
        continue;
      }
      // Wake this host's waiting ranks. A collector does not: it registers early, when their own
      // collectors may not be ready.
      if (!own_collector_) start_.looks.tell_host();
      // Rank 0 has moved on to another network. The last one may have failed before the parent's
      // hang-up arrived, so the listener may still be paused.
      if (tree_ && answer->trial != tree_->trial()) start_.net.listener->set_paused(false);
    } else if (answer->stage != Progress::Stage::kTaken) {
      return answer;
    } else if (may_replace(*answer)) {
      continue;
    } else {
      return std::nullopt;
    }
    if (start_.expired()) start_.time_out();
    end = await_parent(start_.scatter(start_.poll_interval()));
  }
  return end;
}

ChannelPtr BootstrapMember::reach_rank_zero() {
  abandoned_ = true;
  // A rendezvous is also the way back into a running job, whose rank 0 may have been restarted.
  const Member zero = start_.rendezvous ? kAnyone : Member{meeting_.root};
  for (auto address = dial_order_.begin(); address != dial_order_.end(); ++address) {
    ChannelPtr channel = start_.dial(secret(), Purpose::kStart, zero, *address);
    start_.wait([&] { return channel->is_open() || channel->ended() || heard_from_parent(); },
                kAnswerTimeout);
    if (channel->is_open()) {
      std::rotate(dial_order_.begin(), address, address + 1);
      abandoned_ = false;
      return channel;
    }
    if (!channel->refused()) abandoned_ = false;
    if (heard_from_parent()) return nullptr;
  }
  std::vector<std::string> tried;
  std::ranges::transform(meeting_.addresses, std::back_inserter(tried), address_text);
  start_.obstacle = fmt::format(
      "rank 0 never arrived, or cannot be reached: it last announced itself on {:?}, and does not "
      "answer at {}; check that it runs, and that HOLDFAST_ADDRESS is unset or names an interface "
      "that all nodes share",
      meeting_.host, fmt::join(tried, ", "));
  return nullptr;
}

// Returns false while it is worth waiting for.
bool BootstrapMember::look_for_collector() {
  if (!look_until_) return true;
  const std::optional<Meeting> found =
      start_.directory.read_collector(collector_rank_, Directory::Names::kAreFresh);
  if (found && found->secret == secret()) {
    if (!found->addresses.empty()) set_collector(found->addresses.front());
    look_until_.reset();
  } else if (start_.net.reactor.now() < *look_until_) {
    start_.obstacle = fmt::format("rank {} never arrived; check that it was started",
                                  start_.config.numbering.in_program(collector_rank_));
    return false;
  }
  return true;
}

std::optional<Progress> BootstrapMember::register_once() {
  if (!look_for_collector()) return std::nullopt;
  if (auto answer = register_with_collector()) return answer;
  const ChannelPtr channel = reach_rank_zero();
  if (!channel) return std::nullopt;
  if (own_collector_) own_collector_->set_rank_zero(dial_order_.front());
  const std::optional<Progress> answer = register_on(*channel);
  if (answer && answer->stage == Progress::Stage::kWaiting && has_ip(answer->address)) {
    set_collector(answer->address);
  }
  return answer || channel->ended() ? answer : still_waiting();
}

// Gives nothing if rank 0 is to be asked instead.
std::optional<Progress> BootstrapMember::register_with_collector() {
  if (!collector_) return std::nullopt;
  const ChannelPtr channel = start_.dial(secret(), Purpose::kStart, {collector_rank_}, *collector_);
  start_.wait([&] { return channel->is_open() || channel->ended() || heard_from_parent(); },
              kAnswerTimeout);
  if (std::optional<Progress> answer = channel->is_open() ? register_on(*channel) : std::nullopt) {
    collector_has_answered_ = true;
    abandoned_ = false;
    return answer;
  }
  // A collector that is ready for the launch takes no more connections.
  const bool may_be_ready = collector_has_answered_ && !channel->ended() && (parent_ || !tree_);
  if (may_be_ready || heard_from_parent()) return still_waiting();
  collector_failed_ = !collector_has_answered_ && !channel->is_open();
  collector_.reset();
  return std::nullopt;
}

std::optional<Progress> BootstrapMember::register_on(Channel& channel) {
  Identity& identity = start_.net.identity;
  identity.meeting = secret();
  identity.self = start_.launch_self;
  // Only now, as rank 0's program may have cleared the series just before its `open`.
  if (!registration_.extents && start_.config.look_at_series) {
    registration_.extents = start_.config.look_at_series();
  }
  registration_.attachments = attachments();
  registration_.address = start_.address_behind(channel);
  channel.send(registration_);
  start_.wait([&] { return channel.has_news() || heard_from_parent(); }, kAnswerTimeout);
  std::optional<Progress> answer = channel.take<Progress>();
  // It may have reached the last store's rank 0, which has yet to close.
  if (!answer || answer->stage == Progress::Stage::kLaunched) registration_.extents.reset();
  return answer;
}

Progress BootstrapMember::still_waiting() const {
  return {.reason = start_.obstacle, .trial = tree_ ? tree_->trial() : Trial{}, .estate = estate_};
}

void BootstrapMember::keep_estate(std::vector<Registration> estate) {
  estate_ = std::move(estate);
  for (Registration& each : estate_) {
    if (!has_ip(each.address) || is_loopback(each.address))
      each.address.ip = dial_order_.front().ip;
  }
}

// Another process has registered as this rank. Returns whether it is dead and can be replaced.
bool BootstrapMember::may_replace(const Progress& holder) {
  switch (start_.probe(secret(), start_.launch_self, holder.address)) {
    case StartContext::ProbeResult::kAnswers:
      start_.reject_duplicate(holder.address);
    case StartContext::ProbeResult::kRefuses:
      registration_.replaces = holder.process;
      return !start_.expired();
    default:
      start_.obstacle = fmt::format(
          "another process arrived as rank {}, and is silent at {}; end it, or start the job again",
          start_.config.programs_rank().value, address_text(holder.address));
      return false;
  }
}

bool BootstrapMember::heard_from_parent() const {
  return (parent_ && parent_->has_news()) || start_.callers_have_news();
}

// Returns how the start ended, if the parent says so in time.
std::optional<Progress> BootstrapMember::await_parent(Duration longest) {
  while (start_.wait([&] { return heard_from_parent(); }, longest)) {
    take_roster();
    if (!parent_) continue;
    if (auto progress = parent_->take<Progress>()) return progress;
    if (parent_->has_news()) drop_parent();
  }
  return std::nullopt;
}

void BootstrapMember::drop_parent() {
  parent_.reset();
  start_.net.listener->set_paused(false);
}

// The parent's hang-up is lost if this rank was cut off when rank 0 began again.
void BootstrapMember::drop_parent_of_replaced_meeting() {
  if (!parent_ || parent_->has_news() || start_.rendezvous || start_.config.all_gather) return;
  const std::optional<Meeting> found = start_.directory.read_meeting();
  if (found && found->secret != secret()) drop_parent();
}

void BootstrapMember::take_roster() {
  const auto entry = std::ranges::find_if(start_.callers, &Channel::has_news);
  if (entry == start_.callers.end()) return;
  ChannelPtr caller = std::move(*entry);
  start_.callers.erase(entry);
  auto roster = caller->take<EncodedRoster>();
  if (!roster) return;
  const Trial trial = roster->trial;
  if (tree_ && trial.leader == tree_->trial().leader && trial.number < tree_->trial().number)
    return;
  if (!tree_ || trial != tree_->trial()) {
    prepared_ = tree_.emplace(start_, secret(), std::move(*roster)).prepare();
  }
  parent_ = std::move(caller);
  parent_->send(prepared_);
  // Ranks that hear of the launch before this one will dial it. They wait in the kernel.
  start_.net.listener->set_paused(prepared_.stage == Progress::Stage::kReady);
}

}  // namespace holdfast::core
