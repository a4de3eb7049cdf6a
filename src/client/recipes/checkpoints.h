#pragma once

#include <atomic>

#include "client/recipes/checkpoint_fields.h"
#include "client/recipes/checkpoint_writer.h"

namespace holdfast::core {

// One writer's or reader's handle on the saved steps of a model. A step is whole once one life of
// the model has put all its parts. Thread-safe.
class Checkpoints {
 public:
  static constexpr uint32_t kMostParts = 1 << 17;
  static constexpr uint32_t kMostKept = 4096;

  // With `keep` 0 it can only read.
  Checkpoints(Client& client, std::string name, int64_t parts, int64_t keep);

  [[nodiscard]] const CheckpointSeries& series() const { return series_; }
  void check_may_write() const;
  void check_may_put(int64_t part) const;

  // These join a life, and end all earlier ones. Its `base` is the step to go on from.
  // The steps above `at_most` are discarded.
  ModelLife resume(int64_t number, int64_t at_most = kHighestStep);
  // For a number that the process cannot raise. It refuses a second call.
  ModelLife resume_once(int64_t number, int64_t at_most = kHighestStep);
  ModelLife resume_alone(int64_t at_most = kHighestStep);
  // Waits for all ranks that work. Returns nothing at the deadline, and may then be repeated.
  std::optional<ModelLife> resume_all(Time deadline, int64_t at_most = kHighestStep);
  // For processes that can talk to each other: one begins a life, and all join it by its ID.
  ModelLife begin_private_life(int64_t at_most);
  void join(uint64_t life);
  // Those that met in resume_all, if that is how this handle last resumed.
  std::vector<Rank> ranks();
  [[nodiscard]] bool has_resumed_since(uint64_t life) const;

  // Throws CallFailed with kConflict if the model has been restarted without this handle.
  void put(int64_t step, int64_t part, const ArrayShape& shape, const char* elements);
  // The two halves of that, for a put that is made later in the life of now.
  std::shared_ptr<CheckpointWriter> writer_for(int64_t step, int64_t part);
  void put(CheckpointWriter& writer, int64_t step, int64_t part, const ArrayShape& shape,
           const char* elements);

  // Discards the step's unfinished save, to which no writer of this life will put again.
  void give_up(int64_t step);

  std::optional<int64_t> latest();
  std::vector<int64_t> steps();  // The whole ones, in rising order.
  // Nothing unless the step is whole. Steps with another number of parts than this handle's can be
  // read only once this has told that number, or a model could take some parts for all.
  std::optional<uint32_t> parts_of(int64_t step);
  // These return 0 unless the step is whole.
  Version get(int64_t step, int64_t part, const ArrayRead& array);
  Version get(int64_t step, int64_t part, std::string_view field, const ArrayRead& array);

  struct Listing {
    uint64_t put = 0;  // Differs for each save of the step. 0 unless that is whole.
    std::vector<PartField> fields;
  };
  Listing fields(int64_t step, int64_t part);
  // All of them, from one save. It gives up if the step is saved again each time that it reads.
  Version get_fields(int64_t step, int64_t part, FieldPacker& fields);

 private:
  using Record = CheckpointSeries::Record;
  using Kind = ModelLife::Kind;

  // What a resume_all and its repeats may discard: the higher steps of the lives before the call,
  // but not of those that have begun without this rank since it last resumed.
  struct GoingBack {
    int64_t at_most = kHighestStep;
    std::set<uint64_t> lives;
  };

  uint32_t checked(int64_t part, const SavedStep& step);
  Version read_part(int64_t step, int64_t part,
                    absl::FunctionRef<Version(const std::string& key)> read);
  ModelLife new_life(Kind kind);
  // Begins `next`, unless this job's present life `stays`. Returns the record with that change.
  Record begin(const ModelLife& next, int64_t at_most,
               absl::FunctionRef<bool(const CheckpointRecord&)> stays);
  void check_may_join(const CheckpointRecord& state, int64_t at_most) const;
  bool is_gathering(const ModelLife& life);
  GoingBack lives_to_cut(int64_t at_most);
  bool may_meet_in(const CheckpointRecord& state);
  Record read_without_broken_steps();
  bool is_readable(const SavedStep& step);
  ModelLife enter(const CheckpointRecord& state);
  void write_in(uint64_t life, bool is_alone);
  void begin_by_put(int64_t step);
  void forget_replaced_writer();

  Client& client_;
  const CheckpointSeries series_;
  const uint32_t keep_;
  FieldReader field_reader_{client_};
  std::atomic<uint64_t> resumed_life_ = 0;

  std::mutex told_mutex_;
  std::set<uint32_t> told_parts_;  // By parts_of.

  CallMutex mutex_;  // For the rest.
  std::shared_ptr<CheckpointWriter> writer_;
  std::atomic<bool> has_resumed_once_ = false;
  uint64_t awaited_life_ = 0;       // Of a resume_all that has not ended well.
  GoingBack going_back_;            // Likewise.
  std::set<uint64_t> known_lives_;  // Those on record when it last resumed.
  std::vector<Rank> ranks_;
  // For a handle of one part that does not resume:
  std::optional<uint64_t> seen_life_;  // At its last `latest`, or its own.
  std::optional<StepId> seen_step_;    // At its last `latest`. It resumes from that.
  std::atomic<uint64_t> refused_life_ = 0;
  uint64_t own_life_ = 0;  // That it last tried to begin.
};

}  // namespace holdfast::core
