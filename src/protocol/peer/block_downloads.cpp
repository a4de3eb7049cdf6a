#include "protocol/peer/block_downloads.h"

#include "wire/late_answer.h"

namespace holdfast::core {

bool BlockDownloads::is_too_late(Id id, uint64_t number) {
  const std::optional<Origin::Read> read = origin_.read_of(number);
  return !read || (read->is_first_try && line_.is_too_late(id, read->deadline));
}

void BlockDownloads::turn_away(Reply&& reply) {
  context_.count("call_not_started");
  ended_.push_back({std::move(reply.path), Verdict::kAnswered, {Status::kUnavailable}});
}

void BlockDownloads::take_turns() {
  while (line_.give_turn()) due_ = context_.now;  // The receiver may have had its tick.
}

void BlockDownloads::take_turn(Id id) {
  const auto gathering = gatherings_.find(id);
  gathering != gatherings_.end() ? take_turn(id, gathering->second)
                                 : take_turn(id, pullings_.at(id));
}

double BlockDownloads::share_moved(Id id) const {
  const auto pulling = pullings_.find(id);
  if (pulling == pullings_.end()) return gatherings_.at(id).gather->share_received();
  const auto& [reply, received] = pulling->second;
  return static_cast<double>(received) / reply.block.value_or(BlockHandle{}).size;
}

void BlockDownloads::gather(Reply&& reply) {
  const uint64_t number = reply.path.number;
  const std::optional<Head> head = head_in(reply.outcome.value);
  const std::optional<Origin::Read> read = origin_.read_of(number);
  if (!head || !read || context_.now >= read->deadline) return;
  origin_.on_offered(number);
  const auto [id, is_new] = ids_.try_emplace(head->name, line_.draw_id());
  Gathering& gathering = gatherings_[id->second];
  if (is_new) {
    gathering.head = *head;
    // In a flood of gets of a few keys, most look like repeats.
    const bool may_be_late =
        !read->is_first_try && context_.lateness.is_short_of_processors(context_.now);
    line_.join(id->second, *this,
               {read->since, head->size, line_.destination_of(read->range), may_be_late});
  } else if (gathering.calls.empty()) {
    context_.count("gather_resumed");
  }
  gathering.calls.try_emplace(number, std::move(reply));
  if (gathering.gather) watch(gathering);
  take_turns();
}

// A guest is passed the rows as they arrive.
void BlockDownloads::watch(const Gathering& gathering) {
  gathering.gather->watch([this, number = gathering.calls.rbegin()->first](const AnswerPart& part) {
    origin_.on_part(number, part);
  });
}

// After a failure the call is sent again at once, for the primary to gather. A keeper that denies
// having its fragment only shows that the key was overwritten.
Reply BlockDownloads::ending_of(const Gathering& gathering, Reply&& reply) const {
  const Gather& gather = *gathering.gather;
  if (gather.state() == Gather::State::kWhole) {
    reply.outcome.value = gather.block();
  } else {
    if (gather.denied().size() == 0) context_.keepers_missed_at = context_.now;
    reply.verdict = Verdict::kOversize;
    reply.outcome = {.number = gathering.head.size};
  }
  return std::move(reply);
}

// Returns whether the gathering is over. A wait may time out at any moment of it, which is no
// error.
bool BlockDownloads::advance(Id id, Gathering& gathering) {
  const Time now = context_.now;
  const Gather* gather = gathering.gather.get();
  const bool has_ended = gather != nullptr && gather->state() != Gather::State::kUnderWay;
  if (!gathering.calls.empty()) gathering.wanted_at = now;
  bool is_taken = false;
  for (auto each = gathering.calls.begin(); each != gathering.calls.end();) {
    auto& [number, reply] = *each;
    const std::optional<Origin::Read> read = origin_.read_of(number);
    if (read && has_ended) {
      ended_.push_back(ending_of(gathering, std::move(reply)));
      is_taken = true;
    } else if (read && now >= read->deadline && !read->is_lasting_wait) {
      reply.outcome = late_answer(gathering.head.size);
      ended_.push_back(std::move(reply));
    } else if (read) {
      ++each;
      continue;
    }
    each = gathering.calls.erase(each);
  }
  const bool is_whole = has_ended && gather->state() == Gather::State::kWhole;
  if (is_whole) line_.finish(id);
  if (!gathering.calls.empty()) return false;
  const Time kept_until = gathering.wanted_at + kResumeWithin;
  if (gather == nullptr || is_taken || now >= kept_until) return true;
  if (has_ended && (!is_whole || gather->block().is_refused())) return true;
  due_ = std::min(due_, kept_until);
  idle_bytes_.set(idle_bytes_.bytes() + gathering.head.size);
  return false;
}

void BlockDownloads::take_turn(Id id, Gathering& gathering) {
  if (!std::ranges::all_of(gathering.calls,
                           [&](const auto& call) { return is_too_late(id, call.first); })) {
    line_.begin(id);
    gathering.gather = gathers_.begin(gathering.head, Gather::Purpose::kReader, kNever);
    return watch(gathering);
  }
  for (auto& [number, reply] : gathering.calls) turn_away(std::move(reply));
  line_.leave(id);
  ids_.erase(gathering.head.name);
  gatherings_.erase(id);
}

// A whole block has one source, whose link others may be using, so only many at once keep this
// node's link busy. They wait in the line only where being late has a cost: on busy processors, or
// for a first try in an overload. A reader that is referred to another never waits, as further
// readers may be referred to it.
bool BlockDownloads::needs_turn(const BlockHandle& block, const Origin::Read& read) const {
  return block.size > kMostLoggedBytes && !block.is_referral() &&
         (context_.lateness.is_short_of_processors(context_.now) ||
          (read.is_first_try && line_.is_overloaded()));
}

void BlockDownloads::pull(Reply&& reply) {
  const BlockHandle block = reply.block.value_or(BlockHandle{});
  const std::optional<Origin::Read> read = origin_.read_of(reply.path.number);
  if (!read || !needs_turn(block, *read)) return fetch(std::move(reply), 0);
  origin_.on_offered(reply.path.number);
  const Id id = line_.draw_id();
  pullings_[id] = {std::move(reply)};
  line_.join(id, *this, {read->since, block.size, line_.destination_of(read->range)});
  take_turns();
}

void BlockDownloads::release(const BlockHandle& block) const {
  context_.send(block.source, Release{block.block, block.series, 1});
}

void BlockDownloads::take_turn(Id id, Pulling& pulling) {
  if (!is_too_late(id, pulling.reply.path.number)) {
    line_.begin(id);
    return fetch(pulling.reply, id);
  }
  release(pulling.reply.block.value_or(BlockHandle{}));
  turn_away(std::move(pulling.reply));
  line_.leave(id);
  pullings_.erase(id);
}

// `id` is its place in the line, or 0.
void BlockDownloads::fetch(Reply reply, Id id) {
  const BlockHandle block = std::exchange(reply.block, {}).value_or(BlockHandle{});
  const uint64_t number = reply.path.number;
  const Origin::Read read = origin_.read_of(number).value_or(Origin::Read{.deadline = Time::min()});
  const auto on_arrival = [=, this, reply = std::move(reply)](const Value& value,
                                                              BlockReceiver::Arrival how) {
    using enum BlockReceiver::Arrival;
    if (how == kBegun) return;
    how == kWhole ? line_.finish(id) : line_.leave(id);
    pullings_.erase(id);
    Reply whole = reply;
    if (how == kWhole) {
      whole.outcome.value = value;
    } else if (how == kTooLate && !read.is_lasting_wait) {
      whole.outcome = late_answer(block.size);
      context_.detours.late = block.source;
      line_.on_late();
    } else {
      // Another reader's failure is no reason to pause before asking again.
      whole.verdict = block.is_referral() ? Verdict::kOversize : Verdict::kRefused;
      whole.outcome = {.number = block.size};
    }
    on_reply_(std::move(whole));
  };
  if (!context_.view->is_current(block.source) ||
      (block.is_referral() && !context_.view->is_up(block.source))) {
    return on_arrival({}, BlockReceiver::Arrival::kLost);
  }
  const auto on_progress = [=, this](const Value& value, uint32_t received) {
    if (const auto found = pullings_.find(id); found != pullings_.end())
      found->second.received = received;
    origin_.on_part(number, {block.size, value.digest(), 0, value, received});
  };
  const auto is_wanted = [=, this] {
    const std::optional<Origin::Read> present = origin_.read_of(number);
    return present && context_.now < present->deadline;
  };
  origin_.on_offered(number);
  // A wait may time out at any moment of the transfer. That is no sign of overload.
  receiver_.fetch(
      block, {.deadline = std::max(
                  read.deadline, read.is_lasting_wait ? context_.now + kCallDeadline : Time::min()),
              .may_resume = true,
              .is_wanted = is_wanted,
              .on_arrival = on_arrival,
              .on_progress = on_progress});
}

Time BlockDownloads::tick() {
  due_ = kNever;
  idle_bytes_.set(0);
  for (auto each = gatherings_.begin(); each != gatherings_.end();) {
    if (!advance(each->first, each->second)) {
      ++each;
      continue;
    }
    line_.leave(each->first);
    ids_.erase(each->second.head.name);
    each = gatherings_.erase(each);
  }
  std::erase_if(pullings_, [&](const auto& each) {
    const auto& [id, pulling] = each;
    if (origin_.read_of(pulling.reply.path.number)) return false;
    if (line_.is_waiting(id)) release(pulling.reply.block.value_or(BlockHandle{}));
    line_.leave(id);
    return true;
  });
  line_.measure();
  take_turns();
  due_ = std::min(due_, line_.tick());
  for (Reply& reply : std::exchange(ended_, {})) on_reply_(std::move(reply));
  return due_;
}

}  // namespace holdfast::core
