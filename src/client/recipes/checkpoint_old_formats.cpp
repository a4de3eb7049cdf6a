// The checkpoint records that snapshots of earlier releases hold. Their writers are of another job,
// so only their whole steps carry on. The keys of parts have never changed.
#include <algorithm>

#include "client/recipes/checkpoint_record.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

struct FirstCheckpointFormat {
  struct Step {
    StepId id;
    std::vector<uint32_t> parts;
    bool is_whole = false;
    HOLDFAST_FIELDS(id, parts, is_whole)

    [[nodiscard]] SavedStep converted(uint32_t count) const {
      return {.id = id, .parts = count, .is_whole = is_whole};
    }
  };
  struct RunWriter {
    uint32_t part = 0;
    uint64_t handle = 0, ticket = 0;
    Owner owner;
    HOLDFAST_FIELDS(part, handle, ticket, owner)
  };

  uint32_t parts = 0;
  uint64_t run = 0, tickets_before = 0, restarts_before = 0;
  std::vector<RunWriter> writers;
  std::vector<Step> steps, dropped;
  HOLDFAST_FIELDS(parts, run, tickets_before, restarts_before, writers, steps, dropped)
};

// Most of its fields served to infer lives, and are read only to get past them.
struct SecondCheckpointFormat {
  static constexpr uint32_t kFormat = 8196;  // Above the first format's number of parts.

  struct Moment {
    uint64_t half_tickets = 0, joins = 0;
    HOLDFAST_FIELDS(half_tickets, joins)
  };
  struct Part {
    uint32_t index = 0;
    uint64_t save = 0, stale_mark = 0;
    HOLDFAST_FIELDS(index, save, stale_mark)
  };
  struct Step {
    StepId id;
    std::vector<Part> parts;
    bool is_whole = false;
    uint64_t losses = 0;
    std::optional<Moment> put_after_poll;
    HOLDFAST_FIELDS(id, parts, is_whole, losses, put_after_poll)

    // A dropped step's part that lives on in another step has the `save` 1, which names no key.
    [[nodiscard]] SavedStep converted(uint32_t count) const {
      SavedStep step{.id = id, .parts = count, .is_whole = is_whole, .losses = losses};
      for (const Part& part : parts) {
        if (part.save != 0) step.replaced.push_back({part.index, part.save});
      }
      std::ranges::sort(step.replaced, {}, &SavedStep::Replaced::part);
      return step;
    }
  };
  struct Life {
    int64_t number = 0;
    Generation job;
    uint64_t id = 0;
    StepId base;
    std::string padding;
    HOLDFAST_FIELDS(number, job, id, base, padding)
  };
  struct Seat {
    Member gateway;
    uint64_t name = 0;
    HOLDFAST_FIELDS(gateway, name)
  };
  struct Handle {
    uint64_t handle = 0, restarts = 0, barrier = 0;
    Moment look, joined, last_put;
    std::optional<StepId> base;
    Owner owner;
    std::optional<Seat> seat;
    bool follows_another = false, has_reopened = false, is_only = false, has_closed = false,
         has_looked_again = false, has_put_after_look = false, has_read_back = false;
    std::vector<uint32_t> parts;
    HOLDFAST_FIELDS(handle, look, follows_another, base, restarts, has_reopened, joined, owner,
                    barrier, seat, last_put, is_only, has_closed, has_looked_again,
                    has_put_after_look, has_read_back, parts)
  };

  uint32_t format = 0, parts = 0, established_size = 0;
  std::optional<Life> life;
  std::vector<uint64_t> named_writers, withdrawn, closed, doubted;
  std::vector<Handle> writers;
  Moment floor, settled, standby, ended_looks, ended_puts;
  uint64_t tickets = 0, joins = 0;
  bool are_established = false, has_unseen = false, has_refused_poller = false,
       do_writers_poll = false;
  std::vector<Step> steps, dropped;
  std::vector<StepId> given_up;
  HOLDFAST_FIELDS(format, parts, life, named_writers, writers, are_established, floor, settled,
                  standby, ended_looks, ended_puts, tickets, joins, withdrawn, closed, has_unseen,
                  doubted, has_refused_poller, do_writers_poll, established_size, steps, dropped,
                  given_up)
};

template <class Old>
CheckpointRecord converted_record(const Old& old) {
  CheckpointRecord record{.parts = old.parts};
  for (const auto& step : old.steps) {
    (step.is_whole ? record.steps : record.dropped).push_back(step.converted(old.parts));
  }
  for (const auto& step : old.dropped) record.dropped.push_back(step.converted(old.parts));
  return record;
}

}  // namespace

std::optional<CheckpointRecord> CheckpointRecord::from_first_format(const Value& value) {
  const auto second = decode_value<SecondCheckpointFormat>(value);
  if (second && second->format == SecondCheckpointFormat::kFormat) {
    CheckpointRecord record = converted_record(*second);
    for (const StepId id : second->given_up) {
      record.given_up.push_back({.id = id, .parts = record.parts});
    }
    return record;
  }
  const auto first = decode_value<FirstCheckpointFormat>(value);
  return first ? std::optional(converted_record(*first)) : std::nullopt;
}

}  // namespace holdfast::core
