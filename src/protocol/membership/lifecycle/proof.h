#pragma once

#include <optional>
#include <vector>

#include "protocol/membership/context.h"

namespace holdfast::core {

// What a suspended rank must show before it asks to return, so that its return does not stall the
// writes that its suspension set free:
//
// 1. Each rank that it would replicate with answers a probe, and so does the rank that it had a
//    bad path to. One that a witness cannot reach either is excused.
// 2. Its node passes a path test, in which a full-sized probe must be answered. The examiner is the
//    other end of the bad path, or else on a partner's node.
// 3. If its speed is in doubt, the same examiner finds that it is not slow.
class Proof {
 public:
  Proof(const Context& context, bool of_speed);

  void on_probe_answer(Member from, Time sent);
  void on_path_passed() { carries_large_ = true; }
  void on_speed_tested(bool has_passed);
  void on_testimony(const Testimony& testimony);
  void on_refused(Member peer);
  // Sends what is due, and returns when to call again.
  Time tick();

  [[nodiscard]] bool reaches_partners() const;
  [[nodiscard]] bool is_complete() const;
  // Whether a test has found it slow even when idle.
  [[nodiscard]] bool was_found_slow() const { return was_found_slow_; }
  // What has stood in the way for a while, if anything has.
  [[nodiscard]] std::optional<BadPath> obstacle() const;

 private:
  enum class Reach : uint8_t { kUnknown, kOthersOnly, kExcused, kAnswered };
  struct Partner {
    Member who;
    Reach reach = Reach::kUnknown;
  };

  void find_partners();
  Partner* find(Member who);
  [[nodiscard]] bool is_open(const Partner& partner) const;
  void ask_a_witness(Member partner);
  [[nodiscard]] std::optional<Member> examiner() const;
  void examine();

  const Context& context_;
  std::optional<BadPath> bad_path_;
  std::vector<Partner> partners_;
  Time began_;  // The current pass over the partners.
  Time round_at_;
  uint32_t rounds_ = 0;
  uint32_t rounds_unwitnessed_ = 0;
  uint32_t tests_asked_ = 0;
  bool examining_ = false;  // Step 2 has begun in this round.
  bool carries_large_ = false;
  bool awaits_speed_;
  bool was_found_slow_ = false;
};

}  // namespace holdfast::core
