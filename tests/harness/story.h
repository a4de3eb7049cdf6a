#pragma once

#include "testing/harness/checker/checker.h"

namespace holdfast::harness {

// Builds a history by hand. Times are in milliseconds, and values are named by a number.
class Story {
 public:
  using Op = core::Op;
  using Status = core::Status;

  struct Step {
    Op op = Op::kGet;
    int64_t begin = 0;
    int64_t end = -1;  // Never.
    Status status = Status::kOk;
    core::Version version = 0;
    uint64_t value = 0;  // Written or read; for an add, the sum.
    uint64_t argument = 0;
    uint32_t rank = 0;
    bool audit = false;
  };

  static constexpr uint64_t kTicket = 77;  // That of every unknown write.

  static Time at(int64_t time) {
    return time < 0 ? core::kNever : Time(std::chrono::milliseconds(time));
  }

  Story(std::initializer_list<Step> steps) {
    for (const Step& step : steps) add(step);
  }

  void add(const Step& step) {
    const Fingerprint value{step.value, 16};
    const bool is_put = step.op == Op::kPut || step.op == Op::kPutIf;
    const size_t record = history.begin("key", {.client = {{step.rank}},
                                                .op = step.op,
                                                .audit = step.audit,
                                                .argument = step.argument,
                                                .value = is_put ? value : Fingerprint{},
                                                .begin = at(step.begin)});
    if (step.end < 0) return;
    history.records[record].response = {.status = step.status,
                                        .version = step.version,
                                        .number = static_cast<int64_t>(step.value),
                                        .value = core::is_write(step.op) ? Fingerprint{} : value,
                                        .ticket = step.status == Status::kUnknown ? kTicket : 0,
                                        .end = at(step.end)};
  }

  // The names of the flaws found, such as "stale".
  [[nodiscard]] std::string flaws() const {
    const Verdict verdict = check(history);
    std::string names;
    for (size_t flaw = 0; flaw < verdict.counts.size(); ++flaw) {
      if (verdict.counts.at(flaw) == 0) continue;
      names += (names.empty() ? "" : " ") + std::string(name_of(static_cast<Flaw>(flaw)));
    }
    return names;
  }

  History history;
};

}  // namespace holdfast::harness
