#pragma once

#include <set>

#include "protocol/membership/context.h"

namespace holdfast::core {

// Tests the word of a file, or of a rank that has it from one, that the job has ended. It is
// believed only if no majority of this rank's council answers that it runs on.
class Hearsay {
 public:
  explicit Hearsay(const Context& context) : context_(context) {}

  void hear();
  void on_probe_answer(Member from, Time sent, const ProbeAnswer& answer);
  Time tick();

  [[nodiscard]] bool is_believed() const { return believed_; }

 private:
  const Context& context_;
  Time asked_at_;
  Time verdict_at_ = kNever;  // By Context::awake.
  std::set<Member> running_;
  bool believed_ = false;
};

}  // namespace holdfast::core
