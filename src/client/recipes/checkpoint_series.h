#pragma once

#include "client/recipes/arrays.h"
#include "client/recipes/checkpoint_record.h"
#include "client/recipes/shared_record.h"

namespace holdfast::core {

// The keys of one model's checkpoints: the record, and the parts that it lists. It keeps no state.
class CheckpointSeries {
 public:
  using Record = SharedRecord<CheckpointRecord>;
  enum class Room : uint8_t { kSame, kMore };

  CheckpointSeries(Client& client, std::string name, uint32_t parts)
      : client_(client), name_(std::move(name)), parts_(parts) {}

  [[nodiscard]] Client& client() const { return client_; }
  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] uint32_t parts() const { return parts_; }
  [[nodiscard]] std::string key_of(StepId id, uint32_t part) const;
  // All of the key of a part or a tally, up to the end of its save's ID. Empty for any other key.
  static std::string_view save_folder_of(std::string_view key);

  [[nodiscard]] Record read() const;
  // Like Record::update. With kSame the change uses the record's padding, and so fits a full store.
  void change(Record& record, absl::FunctionRef<bool(CheckpointRecord&)> edit,
              Room room = Room::kSame) const;
  // Waits for another process to change the record. Returns false at the deadline.
  bool await_change(Record& record, Time deadline) const;

  void erase() const;  // The record, which ends the life, and then the saves that it listed.
  // Erases the keys of dropped saves, or waits for a process that is doing so.
  void erase_dropped(Record& record) const;
  // Erases what a writer of the part stored for those saves after they had been erased. Returns
  // whether there was anything. The parts that a model no longer has are shared among those it has.
  bool erase_late_part(const CheckpointRecord& state, std::span<const SavedStep> saves,
                       uint32_t part) const;
  // After a reset, drops the whole steps that have lost a part.
  void drop_broken_steps(Record& record) const;
  [[nodiscard]] bool has_all_parts(const SavedStep& step) const;

 private:
  void erase_keys_of(std::span<const SavedStep> saves) const;
  // False if any range is down, which must not stop a model that has no key there.
  [[nodiscard]] bool erase_unlisted() const;
  // For work on every part of a step. Returns false if another process has done it.
  bool take_on(Record& record, absl::FunctionRef<bool()> is_left) const;

  Client& client_;
  std::string name_;
  uint32_t parts_;
};

}  // namespace holdfast::core
