// Infers the lives of a model that starts with `latest` and not with `resume`.
// checkpoint_writers.h has the rule.
#include <endian.h>

#include <algorithm>
#include <cstring>

#include "recipes/checkpoints.h"
#include "recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

// A process that looks more often than this without a put takes no more tickets.
constexpr uint32_t kMostLooksWithTicket = 2;

// Long enough for a monitor to free a handle that it opened for one look.
constexpr uint32_t kMostWaitsOfSurvivor = 7;

// The tickets of processes that have no handle left with which they could put. It has a key of its
// own, so that a monitor's writes do not hold up the writers'.
struct FreedLooks {
  static constexpr size_t kMost = 8192;  // The oldest then count as held, which is safe.

  std::vector<uint64_t> tickets;
  HOLDFAST_FIELDS(tickets)
};

}  // namespace

void note_closing(Client& client, Client& users_client) {
  const auto held = users_client.idle_looks().take_held();
  if (held.empty()) return;
  const uint64_t guest_name = users_client.guest_name();
  for (const auto& [name, ticket] : held) {
    SharedRecord<CheckpointRecord> record(client, hidden_key(name, "steps"));
    record.read();
    record.update([&, ticket = ticket](CheckpointRecord& state) {
      return state.writers.note_closing(ticket, guest_name);
    });
  }
}

uint64_t Checkpoints::read_tickets() {
  const Value counter = client_.get(hidden_key(name_, "looks")).value;
  uint64_t count = 0;
  if (counter.size() == sizeof count) std::memcpy(&count, counter.bytes().data(), sizeof count);
  return le64toh(count);
}

// For a handle that puts without a call of `latest`, opening is its look.
void Checkpoints::note_opened(const Record& record) {
  IdleLooks& looks = client_.idle_looks();
  look_.at = record->writers.after(read_tickets());
  if (parts_ > 1) look_.restarts = client_.crew()->restarts();
  const std::scoped_lock lock(looks.freeing());
  if (const uint64_t ticket = looks.freed(name_); ticket != 0) {
    SharedRecord<FreedLooks> freed(client_, hidden_key(name_, "freed"));
    freed.read();
    freed.update([&](FreedLooks& state) { return std::erase(state.tickets, ticket) > 0; });
    looks.set_freed(name_, 0);
  }
  looks.note_opened(name_);
}

void Checkpoints::note_freed(Client& once) noexcept {
  if (!may_write() || has_joined_ || is_refused_ || life_ != 0 || parts_ == 1) return;
  try {
    IdleLooks& looks = client_.idle_looks();
    const std::scoped_lock lock(looks.freeing());
    const uint64_t ticket = looks.held(name_);
    if (ticket == 0 || !looks.has_one_handle(name_) || looks.has_read(name_)) return;
    looks.set_freed(name_, ticket);
    SharedRecord<FreedLooks> freed(once, hidden_key(name_, "freed"));
    freed.read();
    freed.update([&](FreedLooks& state) {
      if (state.tickets.size() >= FreedLooks::kMost) state.tickets.erase(state.tickets.begin());
      state.tickets.push_back(ticket);
      return true;
    });
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the ticket stays held.
  }
}

void Checkpoints::withdraw_ticket(uint64_t ticket) {
  Record record = read();
  unless_full([&] {
    record.update([&](CheckpointRecord& state) { return state.writers.withdraw(ticket); });
  });
}

void Checkpoints::look(Record& record, StepId base) {
  if (has_joined_ && !is_refused_) {
    const uint64_t mark = client_.last_barrier();
    const auto write_marks = [&](uint64_t with) {
      record.update([&](CheckpointRecord& state) {
        const bool is_news = state.writers.note_look(handle_);
        return state.mark_stale(handle_, with) || is_news;
      });
    };
    if (!unless_full([&] { write_marks(mark); })) write_marks(1);  // That takes no room.
    revisit_ = {{record->writers.after(read_tickets()), true, base}, mark, client_.next_barrier()};
    revisit_->look.restarts = client_.crew()->restarts();
    revisit_->look.polled_parts = record->polled_parts(revisit_->look.at);
    read_parts_.clear();
    return;
  }
  if (is_refused_) idle_ = {};
  const bool is_first = idle_.count == 0;
  client_.idle_looks().take_over(name_, idle_);
  ResumeLook look{.follows_another = idle_.count > 0 || is_refused_, .base = base};
  look.has_reopened = is_first ? idle_.count > 0 : look_.has_reopened;
  if (idle_.count >= kMostLooksWithTicket || !unless_full([&] { look.at = take_ticket(record); })) {
    look.at = record->writers.after(read_tickets());
  }
  // Without a new ticket this process keeps its last, as it may yet turn out to be a successor.
  if (look.at.has_ticket()) {
    client_.idle_looks().hold(name_, look.at.tickets());
    if (idle_.ticket != 0) withdraw_ticket(idle_.ticket);
    idle_.ticket = look.at.tickets();
  }
  look.restarts = client_.crew()->restarts();
  idle_.count = std::min(idle_.count + 1, kMostLooksWithTicket);
  resume_as(look, client_.next_barrier());
}

Moment Checkpoints::take_ticket(const Record& record) {
  const uint64_t taken = record->writers.tickets();
  for (uint64_t amount = 1;;) {
    const auto ticket = static_cast<uint64_t>(
        client_.run({Op::kAdd, hidden_key(name_, "looks"), {}, amount}).number);
    if (ticket > taken) return Moment::of_ticket(ticket);
    amount = taken + 1 - ticket;  // A reset has emptied the counter.
  }
}

// What a handle has read is what it resumes from.
void Checkpoints::note_read(Record& record, const SavedStep& step, uint32_t part) {
  const std::scoped_lock lock(mutex_);
  std::optional<StepId>& base = revisit_ ? revisit_->look.base : look_.base;
  if (revisit_ && highest_put_.contains(part)) {
    revisit_->has_read_own_part = true;
    record.update([&](CheckpointRecord& state) {
      return state.writers.note_read_back(handle_, state.may_be_rolled_back());
    });
  } else if (revisit_) {
    revisit_->other_parts_read.insert(part);
  }
  if (idle_.ticket != 0) client_.idle_looks().note_read(name_);
  if (!base || base->save == 0 || base->number != step.id.number) return;
  if (!has_joined_ && !look_.at.has_ticket() && parts_ > 1) {
    unless_full([&] {
      record.update([&](CheckpointRecord& state) { return state.writers.note_standby(look_.at); });
    });
  }
  // Parts of two saves agree with no other handle.
  base->save = !read_parts_.empty() && base->save != step.id.save ? client_.random() : step.id.save;
  read_parts_.resize(parts_);
  read_parts_[part] = true;
}

// If the new part takes the place of all that is old, a poll and a rollback come to the same.
bool Checkpoints::only_puts_again(const Record& record, int64_t step, uint32_t part) {
  return record->writers.are_established() && !is_replaced(*record) &&
         record->is_only_stale_part(step, part) && !has_held_look(record->writers);
}

// The highest step of the part that this handle had put, if that look found it not to be whole.
std::optional<int64_t> Checkpoints::put_beyond(const Revisit& revisit, uint32_t part) const {
  const StepId base = revisit.look.base.value();
  const auto highest = highest_put_.find(part);
  if (highest == highest_put_.end() || (base.save != 0 && highest->second <= base.number))
    return {};
  return highest->second;
}

// A writer may poll `latest`, or call it to resume as a survivor of a restart. It has resumed if it
// puts a step again that was not whole, or if another put this step before a barrier that both have
// passed since their looks. Unless it goes on beyond such a step, it has also if it read its own
// parts back while there is a sign of a restart. Any other look counts as a poll for now, and
// doubt_in() judges the step that follows.
bool Checkpoints::has_resumed(const Revisit& revisit, const Record& record, int64_t step,
                              uint32_t part) {
  const StepId base = revisit.look.base.value();
  if (const auto put = put_beyond(revisit, part)) {
    if (step > *put) return false;
    if (base.save == 0 || step > base.number) {
      return revisit.has_read_own_part || !only_puts_again(record, step, part);
    }
  }
  if (client_.last_barrier() != revisit.last_barrier &&
      (record->has_stale_part(step, revisit.last_barrier) ||
       (revisit.has_read_own_part && is_replaced(*record)))) {
    return true;
  }
  const size_t others = revisit.other_parts_read.size();
  const bool has_read_all = others > 0 && others + highest_put_.size() >= parts_;
  if (!revisit.has_read_own_part) return false;
  if (has_read_all) {
    // This may be a rollback, or writers that each plot a step at a time of their own. To resume
    // would drop the others' parts, and nobody would hear of it if this is the last step.
    if (record->may_be_rolled_back(step) && record->writers.has_read_back_besides(handle_))
      refuse(kReplaced);
    return false;
  }
  if (record->has_stale_parts()) return true;
  if (record->writers.are_established() && record->writers.has_standby()) return true;
  if (is_replaced(*record)) return true;
  return record->writers.are_established() && has_sign_of_restart(record, step);
}

// For a writer that has read its own parts back: a process that may be a successor, or a death.
bool Checkpoints::has_sign_of_restart(const Record& record, int64_t step) {
  const PartWriters& writers = record->writers;
  for (uint32_t waits = 0; has_held_look(writers); client_.sleep(milliseconds(1 << waits++))) {
    if (waits == kMostWaitsOfSurvivor) return true;
  }
  if (!has_dead(writers)) return false;
  // Survivors all look before any puts, so this may be no restart. If it is taken for one, and the
  // others have all put the step, none of them need ever hear that it was discarded.
  if (writers.has_rank_that_goes_on(*client_.crew()) && record->lacks_only_parts_of(step, handle_))
    refuse(kReplaced);
  return true;
}

void Checkpoints::judge_revisit(Record& record, int64_t step, uint32_t part) {
  const Revisit revisit = *revisit_;
  if (has_resumed(revisit, record, step, part))
    return resume_as(revisit.look, revisit.next_barrier);
  if (const auto put = put_beyond(revisit, part); put && step > *put) {
    record.update(
        [&](CheckpointRecord& state) { return state.writers.note_refused_poller(handle_); });
  }
  follows_look_ = true;
  revisit_.reset();
}

// A restart in a model's first step can pass for a slow starter, if it begins with the parts that
// the last life had left. It shows when it goes on to put one that the last life had put.
void Checkpoints::revoke_if_mixed(Record& record, int64_t step, uint32_t part) {
  record.update([&](CheckpointRecord& state) {
    const PartWriter* rival = state.writers.writer_of(part);
    const SavedStep* whole = state.whole(step);
    if (whole == nullptr || rival == nullptr || rival->joined >= look_.at ||
        state.writers.find(handle_) == nullptr || !state.writers.are_established() ||
        std::ranges::count_if(state.steps, &SavedStep::is_whole) > 1 || look_.base != StepId{}) {
      return false;
    }
    SavedStep& mixed = *state.find(whole->id);
    mixed.is_whole = false;
    for (uint32_t index = 0; index < parts_; ++index) {
      if (mixed.find(index) == nullptr) mixed.parts.push_back({index});
    }
    state.replace(state.writers.joined_before(look_.at), client_.random());
    return true;
  });
}

PartWriter Checkpoints::as_newcomer(const Record& record) {
  PartWriter self{handle_, look_, record->writers.after(read_tickets()), client_.self(),
                  next_barrier_->load()};
  if (!look_.follows_another && !has_joined_) self.read_parts = read_parts_;
  self.is_only_handle = client_.idle_looks().has_one_handle(name_);
  return self;
}

// Removes what keeps the newcomer from joining, and erases it. That is a write of its own, as it
// needs no room and makes some. Returns whether there was nothing to remove. The newcomer is
// refused if that may have been a part of its own life.
bool Checkpoints::clear_way(Record& record, const PartWriter& newcomer, int64_t step,
                            uint32_t part) {
  // The handle keeps the verdict, as the repeat of a write that ended Unknown finds nothing in its
  // way.
  const bool has_removed = record.update([&](CheckpointRecord& state) {
    is_refused_ = false;
    check_life(state, part);
    if (state.life) {  // Of the job that saved a snapshot.
      state.end_life();
      return true;
    }
    const std::optional<PartWriters::Handles> earlier = state.in_the_way(newcomer, part);
    is_refused_ = !earlier;
    if (is_refused_ || earlier->empty()) return false;
    is_refused_ =
        state.may_be_fellows(*earlier, newcomer.look.at, step, state.writers.writer_of(part));
    // The refused one may be of an earlier life, and a survivor is not refused for such a part.
    if (is_refused_ || state.has_polled_part_since(newcomer.look))
      state.outdate_fellows_of_pollers();
    state.replace(*earlier, client_.random());
    return true;
  });
  if (is_refused_) refuse(kReplaced);
  erase_dropped(record);
  return !has_removed;
}

// Writers that resumed from different saves are of two lives, or of one that cannot go on. In that
// case they stay listed, or the next life could fill the gaps of this one.
void Checkpoints::check_bases(Record& record) {
  const auto are_apart = [&](const PartWriters& writers) {
    const PartWriter* own = writers.find(handle_);
    return own != nullptr && writers.resumed_apart_from(own->look);
  };
  record.update([&](CheckpointRecord& state) {
    if (!are_apart(state.writers)) return false;
    const PartWriters::Handles earlier = state.writers.left_behind(parts_, read_tickets());
    if (earlier.empty() || state.may_be_fellows(earlier, look_.at)) return false;
    state.replace(earlier, client_.random());
    return true;
  });
  if (is_replaced(*record)) refuse(kReplaced);
  if (!are_apart(record->writers)) return;
  refuse(
      "the model's processes resumed from different steps; resume again from the step that "
      "latest() gives. If all start with resume(), they get the same");
}

// Writers that were one life may no longer be, if one has looked again and some process may be
// waiting to take another's place.
Checkpoints::Doubt Checkpoints::doubt_in(const CheckpointRecord& state) {
  const PartWriters& writers = state.writers;
  const PartWriters::Handles all = writers.all();
  if (all.size() == 1) return {};
  if (!writers.are_established()) {
    const PartWriters::Handles doubted = writers.doubted(
        [&](const PartWriters::Handles& some) { return liveness_of(writers, some); },
        state.has_stale_parts(), read_tickets());
    if (!doubted.empty()) return {doubted};
    const PartWriters::Handles awaited =
        state.has_stale_parts() ? writers.awaited() : PartWriters::Handles{};
    // Where writers poll, those are more likely slow than gone, so this put must not succeed
    // either.
    if (!awaited.empty()) return {writers.do_writers_poll() ? all : awaited, true};
    if (state.has_stale_parts() && writers.may_have_reopened_to_resume()) return {all, true};
  }
  if (writers.has_put_after_look()) {
    // Survivors may share out a dead rank's parts. A guest that seems dead may only have finished.
    if (writers.may_share_out_a_rank(*client_.crew())) return {all};
    if (!writers.has_silent_look(read_tickets())) return {};
    if (has_dead(writers)) return {all};
    return has_held_look(writers) ? Doubt{all, true} : Doubt{};
  }
  // The successor of a dead writer may have been given the step before this one.
  const bool is_over =
      writers.are_established() && writers.has_silent_look(read_tickets()) && has_dead(writers);
  return is_over ? Doubt{all} : Doubt{};
}

void Checkpoints::replace_overtaken(Record& record) {
  const PartWriter self = as_newcomer(record);
  record.update([&](CheckpointRecord& state) {
    if (state.writers.are_established() || state.is_named_in(self.owner.job)) return false;
    PartWriters with_self = state.writers;
    if (with_self.find(handle_) == nullptr) with_self.add(self, 0);
    const PartWriters::Handles earlier = with_self.overtaken(
        [&](const PartWriters::Handles& some) { return liveness_of(with_self, some); });
    if (!earlier.empty()) state.replace(earlier, client_.random());
    return !earlier.empty();
  });
}

// A guest counts as dead once its gateway is, or has lost it.
Liveness Checkpoints::liveness_of(const PartWriters& writers, const PartWriters::Handles& handles,
                                  bool asks_down_gateways) {
  const CrewPtr crew = client_.crew();
  std::vector<GuestSeat> seats;
  for (const uint64_t handle : handles) {
    const PartWriter& writer = *writers.find(handle);
    if (crew->has_died(writer.owner)) return Liveness::kDead;
    if (!writer.seat || writer.seat->name == client_.guest_name()) continue;
    const Owner gateway{writer.owner.job, true, writer.seat->gateway};
    if (crew->has_died(gateway)) return Liveness::kDead;
    if (asks_down_gateways || !crew->has_failed(gateway)) seats.push_back(*writer.seat);
  }
  return client_.liveness_of(seats);
}

// This may be asked at every step, so it waits for no gateway that is known to be down.
bool Checkpoints::has_dead(const PartWriters& writers) {
  return liveness_of(writers, writers.all(), /*asks_down_gateways=*/false) == Liveness::kDead;
}

bool Checkpoints::has_held_look(const PartWriters& writers) {
  const uint64_t tickets = read_tickets();
  if (!writers.has_silent_look(tickets)) return false;
  SharedRecord<FreedLooks> freed(client_, hidden_key(name_, "freed"));
  return writers.has_held_look(tickets, freed.read().tickets);
}

}  // namespace holdfast::core
