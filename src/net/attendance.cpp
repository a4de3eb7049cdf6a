#include "net/attendance.h"

#include <fmt/format.h>

#include <algorithm>

#include "net/address.h"
#include "net/socket.h"

namespace holdfast::core {

Attendance::Attendance(Opening& opening, Meeting meeting)
    : opening_(opening), meeting_(std::move(meeting)) {
  const RankConfig& config = opening.config;
  registration_ = {.rank = {config.rank},
                   .size = config.size,
                   .copies = config.copies,
                   .first_generation = config.first_generation,
                   .site = config.site,
                   .process = opening.process};
  if (meeting_.host == host_name()) {
    std::stable_partition(meeting_.addresses.begin(), meeting_.addresses.end(), is_loopback);
  }
}

ViewPtr Attendance::run() {
  std::optional<Progress> progress = await_end();
  if (!progress && prepared_) {
    // The parent and rank 0 have both gone. The job's record tells whether it was launched.
    const auto job = opening_.directory.read_job();
    if (job && job->secret == secret()) progress = Progress{Progress::Stage::kLaunched};
  }
  if (!progress) return nullptr;
  tree_.conclude(*progress);
  if (progress->stage == Progress::Stage::kFailed) throw StartError(progress->reason);
  missed_launch_ = !tree_.view();
  return tree_.view();
}

// Registers again and again until the start has ended, or nobody is left to say that it has.
std::optional<Progress> Attendance::await_end() {
  std::optional<Progress> end = await_parent({});
  while (!end) {
    std::optional<Progress> answer = register_once();
    if (!answer) {
      if (!parent_ && !heard_from_parent()) return std::nullopt;
    } else if (answer->stage == Progress::Stage::kWaiting) {
      opening_.obstacle = answer->reason;
    } else if (answer->stage != Progress::Stage::kTaken) {
      return answer;
    } else if (contest(*answer)) {
      continue;
    } else {
      return std::nullopt;
    }
    if (opening_.expired()) opening_.time_out();
    end = await_parent(opening_.scatter(opening_.poll_interval()));
  }
  return end;
}

ChannelPtr Attendance::reach_rank_zero() {
  abandoned_ = true;
  // A rendezvous is also the way back into a running job, whose rank 0 may have been restarted.
  const Member zero = opening_.arranged ? kAnyone : Member{};
  for (auto address = meeting_.addresses.begin(); address != meeting_.addresses.end(); ++address) {
    ChannelPtr channel = opening_.dial(secret(), Purpose::kStart, zero, *address);
    opening_.wait([&] { return channel->is_open() || channel->ended() || heard_from_parent(); },
                  kAnswerTimeout);
    if (channel->is_open()) {
      std::rotate(meeting_.addresses.begin(), address, address + 1);
      abandoned_ = false;
      return channel;
    }
    if (!channel->refused()) abandoned_ = false;
    if (heard_from_parent()) return nullptr;
  }
  std::vector<std::string> tried;
  std::ranges::transform(meeting_.addresses, std::back_inserter(tried), address_text);
  opening_.obstacle = fmt::format(
      "rank 0 never arrived, or cannot be reached: it last announced itself on {:?}, and does not "
      "answer at {}; check that it runs, and that HOLDFAST_ADDRESS is unset or names an interface "
      "that all nodes share",
      meeting_.host, fmt::join(tried, ", "));
  return nullptr;
}

std::optional<Progress> Attendance::register_once() {
  const ChannelPtr channel = reach_rank_zero();
  if (!channel) return std::nullopt;
  Identity& identity = opening_.station.identity;
  identity.secret = secret();
  identity.self = opening_.launch_self;
  registration_.address = opening_.address_behind(*channel);
  if (!has_ip(identity.source) && within_host(channel->socket())) registration_.address.ip = {};
  channel->send(registration_);
  opening_.wait([&] { return channel->has_news() || heard_from_parent(); }, kAnswerTimeout);
  return channel->take<Progress>().value_or(Progress{Progress::Stage::kWaiting, opening_.obstacle});
}

// Another process has registered as this rank. Returns whether it is dead and can be replaced.
bool Attendance::contest(const Progress& holder) {
  switch (opening_.probe(secret(), opening_.launch_self, holder.address)) {
    case Opening::Presence::kAlive:
      opening_.reject_duplicate(holder.address);
    case Opening::Presence::kGone:
      registration_.replaces = holder.process;
      return !opening_.expired();
    default:
      opening_.obstacle = fmt::format(
          "another process arrived as rank {}, and is silent at {}; end it, or start the job again",
          opening_.config.rank, address_text(holder.address));
      return false;
  }
}

bool Attendance::heard_from_parent() const {
  return (parent_ && parent_->has_news()) || opening_.callers_have_news();
}

// Returns how the start ended, if the parent says so in time.
std::optional<Progress> Attendance::await_parent(Duration longest) {
  while (opening_.wait([&] { return heard_from_parent(); }, longest)) {
    take_roster();
    if (!parent_) continue;
    if (auto progress = parent_->take<Progress>()) return progress;
    if (parent_->has_news()) {
      parent_.reset();
      opening_.station.listener->set_paused(false);
    }
  }
  return std::nullopt;
}

void Attendance::take_roster() {
  const auto entry = std::ranges::find_if(opening_.callers, &Channel::has_news);
  if (entry == opening_.callers.end()) return;
  ChannelPtr caller = std::move(*entry);
  opening_.callers.erase(entry);
  const auto roster = caller->take<EncodedRoster>();
  if (!roster) return;
  if (!prepared_) prepared_ = tree_.prepare(*roster);
  parent_ = std::move(caller);
  parent_->send(*prepared_);
  // Ranks that hear of the launch before this one will dial it. They wait in the kernel.
  opening_.station.listener->set_paused(true);
}

}  // namespace holdfast::core
