#pragma once

#include <memory>
#include <mutex>

#include "client/recipes/client.h"
#include "client/recipes/given_positions.h"
#include "client/recipes/record_batch.h"

namespace holdfast::core {

class LogTrimmed : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Records at positions 0, 1, 2 and so on. One write stores a record and raises the length, and
// trimming erases only from the front. So the records that exist never have a gap. Thread-safe.
class RecordLog {
 public:
  static constexpr size_t kMaxRecordBytes = size_t{16} << 10;
  static constexpr int64_t kMostRead = 4096;

  RecordLog(Client& client, std::string name,
            std::shared_ptr<GivenPositions> given = std::make_shared<GivenPositions>());
  // It has read nothing, and yet refuses the trims that this one does.
  [[nodiscard]] RecordLog new_reader() const { return {client_, name_, given_}; }

  // Returns the position. After a failure, this client's next append of the same record is its
  // repeat, and adds none if the first try did.
  int64_t append(std::string_view record);
  // For a position that never reached the program. The repeat of its append returns it.
  void give_back(std::string_view record, int64_t position);
  // Up to `most` records from `from` on. Waits for the first until `deadline`, unless this is a
  // snapshot. Throws LogTrimmed.
  RecordBatch read(int64_t from, int64_t most, Time deadline);
  int64_t first() { return first_below(end()); }
  int64_t end();
  void trim(int64_t before);

 private:
  struct Length {
    int64_t records = 0;
    Version version = 0;
    int64_t tag = 0;
  };

  [[nodiscard]] SecretHash hash_with(std::string_view record) const;
  bool may_have_had(std::string_view record);
  bool still_has(std::string_view record, int64_t counter);
  [[nodiscard]] Length length_in(const Outcome& got) const;
  Length read_length() { return length_in(client_.get(length_key_)); }
  Outcome get(int64_t position);
  Length last_seen();
  Length await_record(int64_t position, Time deadline);
  void check_same_log(Length earlier, Length later, int64_t from);
  [[noreturn]] void throw_erased() const;
  void erase_records(int64_t count, absl::FunctionRef<std::string(int64_t)> key_at, Version newest);
  int64_t first_below(int64_t limit);

  Client& client_;
  const std::string name_;
  const std::string length_key_;
  const std::shared_ptr<GivenPositions> given_;
  std::mutex mutex_;
  Length last_read_;
  Length last_end_;  // A first read's position may have come from it.
};

}  // namespace holdfast::core
