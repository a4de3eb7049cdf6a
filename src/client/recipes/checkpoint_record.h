#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "base/value.h"
#include "client/recipes/crew.h"

namespace holdfast::core {

// As the `at_most` of a resume, it discards no whole step.
inline constexpr int64_t kHighestStep = INT64_MAX;

// Names the keys of one save of a step. `save` is random, and 0 stands for no step at all.
struct StepId {
  int64_t number = 0;
  uint64_t save = 0;
  bool operator==(const StepId&) const = default;
  HOLDFAST_FIELDS(number, save)
};

// One save of a step. Its parts have keys of their own, so saving the step again changes nothing
// until the new save is whole.
struct SavedStep {
  // A part that was put again, and so has the key of another StepId.
  struct Replaced {
    uint32_t part = 0;
    uint64_t save = 0;
    HOLDFAST_FIELDS(part, save)
  };

  StepId id;
  uint64_t life = 0;  // The ID of the life that began it.
  uint32_t parts = 0;
  // If set, this is no save. It lists one key of that part, which the put after a failed one is
  // writing or has replaced, so that the key is erased whoever dies.
  std::optional<uint32_t> only_part;
  std::vector<Replaced> replaced;  // Sorted.
  bool is_whole = false;
  // Of all parts, once it is whole. Until then, the epoch in which it began. 0 if unknown.
  uint64_t bytes = 0;
  uint64_t losses = 0;  // Crew::losses when no part was missing.

  // Among the dropped: for all saves that a reset has made the record forget. It is whole
  // once they are erased. If it is given up before that, the next life tries again.
  [[nodiscard]] bool stands_for_unlisted() const { return parts == 0; }
  [[nodiscard]] bool is_unfinished() const { return !is_whole && !only_part; }
  [[nodiscard]] bool began_in(Epoch epoch) const { return !is_whole && bytes == epoch.value; }
  [[nodiscard]] StepId key_of(uint32_t part) const;
  HOLDFAST_FIELDS(id, life, parts, only_part, replaced, is_whole, bytes, losses)
};

// The time from one start of a model to the next. Only the handles that have joined it may put.
struct ModelLife {
  // Who may join it.
  enum class Kind : uint8_t {
    kNumbered,        // Any handle that gives its number.
    kPrivate,         // The handle that began it, and those to which that passes its ID.
    kAllRanks,        // The ranks that meet at its barrier.
    kFirstPut,        // Only the handle that began it by a put, for a model of one part.
    kNumberedAtMost,  // As kNumbered. It was begun with an `at_most`.
    kLast = kNumberedAtMost
  };

  Kind kind = Kind::kNumbered;
  uint64_t id = 0;      // Random. 0 before the first life.
  Generation job;       // Numbers begin afresh in a restored job.
  uint64_t losses = 0;  // Crew::losses when it began.
  int64_t number = -1;  // Of the job's last numbered life.
  StepId base;          // What all its processes resume from.

  [[nodiscard]] bool is_numbered() const {
    return kind == Kind::kNumbered || kind == Kind::kNumberedAtMost;
  }
  [[nodiscard]] bool began_above(int64_t step) const {
    return base.save != 0 && base.number > step;
  }
  HOLDFAST_FIELDS(kind, id, job, losses, number, base)
};

// The record through which all handles of a model's checkpoints agree. It changes a few times for
// each life and each step, however many parts there are.
struct CheckpointRecord {
  // No earlier format began with 0.
  enum class Format : uint8_t { kThird, kLast = kThird };

  Format format = Format::kThird;
  uint32_t parts = 0;  // Of the present life's steps.
  ModelLife life;
  std::vector<SavedStep> steps;
  std::vector<SavedStep> dropped;  // Their keys have yet to be erased.
  // The last that were erased before they were whole. A put that was under way may have come later.
  std::vector<SavedStep> given_up;
  bool has_worker = false;  // A process has taken on erasing or checking all parts of some steps.
  std::string padding;      // Room for later changes, which a full store must not refuse.

  // Reads both earlier formats.
  static std::optional<CheckpointRecord> from_first_format(const Value& value);

  [[nodiscard]] const SavedStep* find(StepId id) const;
  [[nodiscard]] SavedStep* find(StepId id);
  [[nodiscard]] const SavedStep* whole(int64_t number) const;
  [[nodiscard]] const SavedStep* newest_whole() const;
  [[nodiscard]] const SavedStep* unfinished(int64_t number) const;
  [[nodiscard]] size_t whole_steps_above(int64_t number) const;
  // Whether a save that is no longer among `steps` became whole, if the record still shows that.
  [[nodiscard]] std::optional<bool> ended_whole(StepId id) const;
  // The save whose part has that key.
  [[nodiscard]] const SavedStep* holder_of(StepId key, uint32_t part) const;

  void drop_if(absl::FunctionRef<bool(const SavedStep&)> goes);
  void drop(StepId id);
  // Drops all that is not whole or is above `at_most`, and fills in the new life's base.
  void begin(ModelLife next, uint32_t its_parts, int64_t at_most);
  // Makes a key that `only_part` lists the part of its step's unfinished save, or of a new one.
  void replace_part(StepId key, uint64_t new_save);
  void make_whole(StepId id, uint32_t keep);
  // Returns whether any of them was still listed.
  bool note_erased(const std::vector<SavedStep>& erased);
  // Pads the record with as much room as it is meant to have, but to no more than `size`.
  void pad_within(size_t size);

  HOLDFAST_FIELDS(format, parts, life, steps, dropped, given_up, has_worker, padding)
};

}  // namespace holdfast::core
