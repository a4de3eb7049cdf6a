#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "patient_store.h"

namespace tidewater {

// Taking one ensemble member through one step.
struct Task {
  int step = 0;
  int member = 0;
  auto operator<=>(const Task&) const = default;
};

struct Entry {
  std::uint64_t version = 0;  // 0 if nobody has claimed the task.
  bool done = false;
  int rank = -1;
  std::uint64_t claim = 0;  // If done, the claim under which it was.
};

// Who works on each task. Every change is a put_if, so of several ranks that believe a task to be
// theirs, only the last to claim it can finish it.
class Ledger {
 public:
  explicit Ledger(const PatientStore& store) : store_(store) {}

  [[nodiscard]] Entry read(Task task) const;
  // Returns the claim, unless the entry has changed since it was `seen`.
  [[nodiscard]] std::optional<std::uint64_t> claim(Task task, const Entry& seen, int rank) const;
  // False if another rank has claimed the task since.
  [[nodiscard]] bool finish(Task task, std::uint64_t claim, int rank) const;
  // Erases the entry, unless another rank has claimed the task since.
  void withdraw(Task task, std::uint64_t claim) const;

  // Each claim has its own block, so a rank that lost its claim cannot overwrite the winner's.
  static std::string block_key(Task task, std::uint64_t claim);
  // The block of a task that is done.
  [[nodiscard]] std::string block_key(Task task) const { return block_key(task, read(task).claim); }

 private:
  holdfast::Result replace(Task task, const char* state, int rank, std::uint64_t version) const;

  const PatientStore& store_;
};

}  // namespace tidewater
