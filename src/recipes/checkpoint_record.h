#pragma once

#include "base/value.h"
#include "recipes/checkpoint_writers.h"

namespace holdfast::core {

// One save of a step. Its parts have keys of their own, so saving the step again changes nothing
// until the new save is whole.
struct SavedStep {
  struct Part {
    uint32_t index = 0;
    uint64_t save = 0;  // Names its key, if that is not the step's own save.
    // Not 0 if its writer has called `latest` since, and may have gone back. It then names the last
    // barrier that the writer had passed.
    uint64_t stale_mark = 0;
    HOLDFAST_FIELDS(index, save, stale_mark)
  };

  StepId id;
  std::vector<Part> parts;  // Those that are stored. Once it is whole, only those with a `save`.
  bool is_whole = false;
  uint64_t losses = 0;  // Crew::losses when no part was missing.
  // When the last of them was stored whose writer had called `latest` since its put before.
  std::optional<Moment> put_after_poll;

  [[nodiscard]] const Part* find(uint32_t index) const;
  [[nodiscard]] bool has_stale_part() const;  // A whole step has none.
  [[nodiscard]] uint64_t save_of(uint32_t index) const;
  HOLDFAST_FIELDS(id, parts, is_whole, losses, put_after_poll)
};

// A life that its processes have named by `resume`. Only they may write.
struct NamedLife {
  int64_t number = 0;
  Generation job;       // Numbers begin afresh in a restored job.
  uint64_t id = 0;      // Unlike that of any other life.
  StepId base;          // What all its processes resume from.
  std::string padding;  // Gives all lives one length, so that one follows another in a full store.
  HOLDFAST_FIELDS(number, job, id, base, padding)
};

// The one record through which all handles of a model's checkpoints agree. No change that drops
// whole saves or writers makes it longer, so those need no room.
struct CheckpointRecord {
  // The first format began with the number of parts, which is lower.
  static constexpr uint32_t kFormat = 8196;
  // As a Part's `save` in `dropped`: the part has moved to another save, and stays.
  static constexpr uint64_t kMoved = 1;
  // These bits of a new save's name are the part for which it was begun.
  static constexpr uint64_t kBeginnerMask = 0xFFF;

  uint32_t format = kFormat;
  uint32_t parts = 0;
  std::optional<NamedLife> life;
  // The handle that puts each part in that life, or 0. Every put rewrites the record, so a named
  // life keeps no more than this.
  std::vector<uint64_t> named_writers;
  PartWriters writers;             // Of a life that has no name.
  std::vector<SavedStep> steps;    // Saves of one step are in the order in which they began.
  std::vector<SavedStep> dropped;  // Their parts have yet to be erased.
  // The last that were erased before they were whole. A put that was under way may have come later.
  std::vector<StepId> given_up;

  static std::optional<CheckpointRecord> from_first_format(const Value& value);

  [[nodiscard]] const SavedStep* find(StepId id) const;
  [[nodiscard]] SavedStep* find(StepId id);
  [[nodiscard]] const SavedStep* whole(int64_t number) const;
  [[nodiscard]] const SavedStep* newest_whole() const;
  // The unfinished save of the step that has its parts. Any later one only receives a second put.
  [[nodiscard]] const SavedStep* unfinished(int64_t number) const;
  // The save that the part is to be stored for: that one, or if it has the part, one that was begun
  // for this part. Second puts share no save, as the first to be stored drops it.
  [[nodiscard]] const SavedStep* lacking(int64_t number, uint32_t part) const;
  // The save that has the part which was stored for `id`.
  [[nodiscard]] const SavedStep* holder_of(StepId id, uint32_t part) const;
  [[nodiscard]] bool is_named_in(Generation job) const { return life && life->job == job; }
  [[nodiscard]] uint64_t handle_of(uint32_t part) const;  // 0 if it has no writer.
  [[nodiscard]] bool has_writer(uint64_t handle) const;
  [[nodiscard]] bool has_stale_parts() const;
  // How many parts the unfinished steps have whose `put_after_poll` is that moment.
  [[nodiscard]] size_t polled_parts(Moment moment) const;
  [[nodiscard]] bool has_polled_part_since(const ResumeLook& look) const;  // At its moment.
  // Whether a step, or that one, has such a part though none of its writers polled before it.
  [[nodiscard]] bool may_be_rolled_back(std::optional<int64_t> number = {}) const;
  [[nodiscard]] bool has_stale_part(int64_t number, uint64_t mark) const;
  [[nodiscard]] bool is_only_stale_part(int64_t number, uint32_t part) const;
  [[nodiscard]] bool lacks_only_parts_of(int64_t number, uint64_t handle) const;
  // As PartWriters::in_the_way, with those whose parts may have been rolled back.
  [[nodiscard]] std::optional<PartWriters::Handles> in_the_way(const PartWriter& newcomer,
                                                               uint32_t part) const;
  // Whether they have an unfinished part, or one of that step, that may be of one life with a
  // handle which looked then, and whose part the `rival` has been writing.
  [[nodiscard]] bool may_be_fellows(const PartWriters::Handles& handles, Moment look,
                                    std::optional<int64_t> number = {},
                                    const PartWriter* rival = nullptr) const;

  void begin_save(int64_t number, uint32_t part, uint64_t random, uint64_t losses);
  void drop(StepId id);
  void end_life();
  void begin(NamedLife next);  // Fills in its base and padding.
  // These two rename the saves that keep other parts, by adding `random` to their names.
  void replace(const PartWriters::Handles& handles, uint64_t random);
  bool drop_stale_part(int64_t number, uint32_t part, uint64_t random);
  void outdate_fellows_of_pollers();  // Before established writers are replaced.
  // For the doubt that arose when `handle` put the last part of that step.
  void replace_doubted(PartWriters::Handles doubted, uint64_t handle, int64_t number,
                       uint64_t random);
  // Returns whether that changed anything.
  bool mark_stale(uint64_t handle, uint64_t mark);
  // For a part that has been stored for `id`. Returns the save that has it now.
  SavedStep& add_part(StepId id, uint32_t part);
  void make_whole(StepId id, uint32_t keep);

  HOLDFAST_FIELDS(format, parts, life, named_writers, writers, steps, dropped, given_up)
};

}  // namespace holdfast::core
