// Opening and reading checkpoints. checkpoints_put.cpp has the writing.
#include "recipes/checkpoints.h"

#include <endian.h>

#include <algorithm>
#include <cstring>

#include "recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

// A process that looks more often than this without a put takes no more tickets.
constexpr uint32_t kMostLooksWithTicket = 2;

uint32_t in_range(int64_t number, uint32_t least, uint32_t most, std::string_view what) {
  if (number >= least && number <= most) return static_cast<uint32_t>(number);
  throw std::invalid_argument(fmt::format("{} is {}; give {} to {}", what, number, least, most));
}

// For a write that only spares others a restart, so that a full store can still be read.
bool unless_full(absl::FunctionRef<void()> write) {
  try {
    write();
    return true;
  } catch (const CallFailed& failed) {
    if (failed.outcome.status != Status::kFull) throw;
    return false;
  }
}

void withdraw_ticket(Client& client, const std::string& name, uint64_t ticket) {
  SharedRecord<CheckpointRecord> record(client, hidden_key(name, "steps"));
  record.read();
  unless_full([&] {
    record.update([&](CheckpointRecord& state) { return state.writers.withdraw(ticket); });
  });
}

}  // namespace

void withdraw_idle_looks(Client& client, IdleLooks& looks) {
  for (const auto& [name, ticket] : looks.take_held()) withdraw_ticket(client, name, ticket);
}

Checkpoints::Checkpoints(Client& client, std::string name, int64_t parts, int64_t keep)
    : client_(client),
      name_(std::move(name)),
      parts_(in_range(parts, 1, kMostParts, "parts")),
      keep_(in_range(keep, 0, kMostParts, "keep")) {
  check_name(name_, "checkpoints");
  const Record record = read();
  // For a handle that puts without a call of `latest`, opening is its look.
  if (keep_ > 0 && !client_.is_snapshot()) look_.at = record->writers.after(read_tickets());
}

Checkpoints::~Checkpoints() {
  if (!has_joined_ && !is_refused_) client_.idle_looks().leave(name_, idle_);
}

Checkpoints::Record Checkpoints::read() {
  Record record(client_, hidden_key(name_, "steps"));
  if (const uint32_t parts = record.read().parts; parts != 0 && parts != parts_) {
    throw std::invalid_argument(
        fmt::format("the checkpoints {:?} have {} parts, not {}", name_, parts, parts_));
  }
  return record;
}

uint64_t Checkpoints::read_tickets() {
  const Value counter = client_.get(hidden_key(name_, "looks")).value;
  uint64_t count = 0;
  if (counter.size() == sizeof count) std::memcpy(&count, counter.bytes().data(), sizeof count);
  return le64toh(count);
}

uint32_t Checkpoints::checked(int64_t part) const {
  if (part >= 0 && part < parts_) return static_cast<uint32_t>(part);
  throw std::invalid_argument(fmt::format("the part is {}; give 0 to {}", part, parts_ - 1));
}

std::string Checkpoints::key_of(StepId id, uint32_t part) const {
  return hidden_key(name_, fmt::format("part/{}/{}/{}", id.save, id.number, part));
}

std::optional<int64_t> Checkpoints::latest() {
  const std::scoped_lock lock(mutex_);
  Record record = read();
  const StepId base = newest_intact(record);
  if (keep_ > 0 && !client_.is_snapshot()) look(record, base);
  return base.save != 0 ? std::optional(base.number) : std::nullopt;
}

// A reset may have taken parts and left the record. A snapshot does not say if there was one.
StepId Checkpoints::newest_intact(Record& record) {
  if (!client_.is_snapshot()) drop_broken_steps(record);
  CheckpointRecord state = *record;
  while (const SavedStep* step = state.newest_whole()) {
    if (!client_.is_snapshot() || has_all_parts(*step)) return step->id;
    state.drop(step->id);
  }
  return {};
}

void Checkpoints::drop_broken_steps(Record& record) {
  const uint64_t losses = *(losses_ = client_.crew()->losses());
  std::vector<StepId> checked;
  while (true) {
    const auto next = std::ranges::find_if(record->steps, [&](const SavedStep& step) {
      return step.is_whole && step.losses != losses && std::ranges::count(checked, step.id) == 0;
    });
    if (next == record->steps.end()) return;
    const StepId id = checked.emplace_back(next->id);
    const bool is_intact = has_all_parts(*next);
    const auto note = [&] {
      record.update([&](CheckpointRecord& state) {
        SavedStep* step = state.find(id);
        if (step == nullptr || (is_intact && step->losses == losses)) return false;
        if (is_intact) step->losses = losses;
        if (!is_intact) state.drop(id);
        return true;
      });
    };
    is_intact ? void(unless_full(note)) : note();
  }
}

bool Checkpoints::has_all_parts(const SavedStep& step) {
  for (uint32_t part = 0; part < parts_; ++part) {
    if (!is_intact(client_, key_of({step.id.number, step.save_of(part)}, part))) return false;
  }
  return true;
}

void Checkpoints::look(Record& record, StepId base) {
  if (has_joined_ && !is_refused_) {
    give_back_ticket();
    const uint64_t mark = client_.last_barrier();
    const auto write_marks = [&](uint64_t with) {
      record.update([&](CheckpointRecord& state) { return state.mark_stale(handle_, with); });
    };
    if (!unless_full([&] { write_marks(mark); })) write_marks(1);  // That takes no room.
    revisit_ = {{record->writers.after(read_tickets()), true, base}, mark};
    read_parts_.clear();
    return;
  }
  if (is_refused_) idle_ = {};
  const bool is_first = client_.idle_looks().take_over(name_, idle_);
  ResumeLook look{.follows_another = idle_.count > 0 || is_refused_, .base = base};
  if (idle_.count >= kMostLooksWithTicket || !unless_full([&] { look.at = take_ticket(record); })) {
    look.at = record->writers.after(read_tickets());
  }
  // Without a new ticket this process keeps its last, as it may yet turn out to be a successor.
  if (look.at.has_ticket()) {
    client_.idle_looks().hold(name_, look.at.tickets());
    if (idle_.ticket != 0) withdraw_ticket(client_, name_, idle_.ticket);
    idle_.ticket = look.at.tickets();
  }
  if (is_first && client_.member()) look.view = client_.crew()->epoch();
  idle_.count = std::min(idle_.count + 1, kMostLooksWithTicket);
  resume_as(look);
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

// For a writer's look that has turned out not to be a plain resume.
void Checkpoints::give_back_ticket() {
  if (!revisit_ || !revisit_->look.at.has_ticket()) return;
  withdraw_ticket(client_, name_, revisit_->look.at.tickets());
  ++revisit_->look.at.half_tickets;
}

void Checkpoints::resume_as(const ResumeLook& look) {
  look_ = look;
  handle_ = client_.random();
  has_joined_ = is_refused_ = false;
  read_parts_.clear();
  revisit_.reset();
  highest_put_.clear();
}

Version Checkpoints::get(int64_t step, int64_t part, const ArrayRead& array) {
  const uint32_t index = checked(part);
  // The step may be dropped, or saved again, between the two reads.
  for (StepId tried;;) {
    const Record record = read();
    const SavedStep* found = record->whole(step);
    if (found == nullptr) return 0;
    if (found->id == tried) {
      throw_missing(fmt::format("part {} of step {} of the checkpoints {:?}", part, step, name_));
    }
    tried = found->id;
    try {
      const Version version =
          get_array(client_, key_of({step, found->save_of(index)}, index), array);
      if (version == 0) continue;
      note_read(record, *found, index);
      return version;
    } catch (const CallFailed& failed) {
      if (!failed.outcome.is_lost || read()->find(tried) != nullptr) throw;
    }
  }
}

// What a handle has read is what it resumes from.
void Checkpoints::note_read(const Record& record, const SavedStep& step, uint32_t part) {
  const std::scoped_lock lock(mutex_);
  std::optional<StepId>& base = revisit_ ? revisit_->look.base : look_.base;
  if (revisit_) {
    (highest_put_.contains(part) ? revisit_->has_read_own_part : revisit_->has_read_other_part) =
        true;
  }
  // A survivor that resumes beside a newcomer takes a ticket, in case it dies before its put.
  if (revisit_ && revisit_->has_read_other_part) {
    give_back_ticket();
  } else if (revisit_ && !revisit_->look.at.has_ticket() && record->writers.are_established() &&
             record->writers.has_silent_look(read_tickets())) {
    unless_full([&] { revisit_->look.at = take_ticket(record); });
  }
  if (!base || base->save == 0 || base->number != step.id.number) return;
  // Parts of two saves agree with no other handle.
  base->save = !read_parts_.empty() && base->save != step.id.save ? client_.random() : step.id.save;
  read_parts_.resize(parts_);
  read_parts_[part] = true;
}

}  // namespace holdfast::core
