#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "testing/harness/history/history.h"

namespace holdfast::harness {

enum class Flaw : uint8_t {
  kLost,       // P1: the final audit missed an acknowledged write.
  kStale,      // P2: an answer was older than one that had been given before it was asked for.
  kWrong,      // P2: an answer that no order of the writes explains.
  kRefused,    // P2: a write that was refused or cancelled took effect.
  kShortScan,  // P2: a scan missed a key that existed throughout, or repeated or invented one.
  kTwiceWon,   // P3: two conditional writes replaced one version, or one add counted twice.
  kOverdue,    // P4: a call on a running rank passed its deadline.
  kUnusable,   // P5: a key stayed unusable for too long after a fault.
  kThin,       // P5: blocks lacked the fragments that the odds at 5% need.
  kLast = kThin,
};

struct Violation {
  Flaw flaw = Flaw::kWrong;
  std::string key;
  std::string explanation;  // Quotes the calls that contradict each other.
  HOLDFAST_FIELDS(flaw, key, explanation)
};

struct Limits {
  Duration call = std::chrono::seconds(2);
  Duration recovery = std::chrono::seconds(30);  // Duration::max() for faults beyond P5.
  Duration grace = std::chrono::seconds(3);  // After an incident, until its victims are healthy.
};

struct Verdict {
  std::array<uint64_t, static_cast<size_t>(Flaw::kLast) + 1> counts{};
  std::vector<Violation> examples;  // The first few of each flaw.

  uint64_t calls = 0;
  uint64_t keys = 0;
  uint64_t audited = 0;         // Audit gets that were answered.
  uint64_t unresolved = 0;      // Writes whose result the client never learned.
  uint64_t unsearched = 0;      // Keys with too many of those to try every order.
  uint64_t healthy_errors = 0;  // Unavailable or unknown, on a rank that no incident touched then.
  Duration slowest_call{};      // On a rank that was running; waits aside.
  // The longest that one key was unusable to healthy ranks: from the start of a call until it
  // succeeded or, if it failed, until another on that key did. Retry failures to measure it.
  Duration stall{};

  [[nodiscard]] uint64_t count(Flaw flaw) const { return counts[static_cast<size_t>(flaw)]; }
  [[nodiscard]] bool kept(int promise) const;  // 1 to 5.
  [[nodiscard]] bool ok() const { return examples.empty(); }
  void report(Flaw flaw, std::string key, std::string explanation);
};

// Checks all five promises. Every key must start out absent. It never rejects a right history, and
// is exact for all keys but the `unsearched`. Writes whose result stayed unknown are told apart by
// value, so make values unique.
Verdict check(const History& history, const Limits& limits = {});

std::string_view name_of(Flaw flaw);
// A table of the promises, then the examples.
std::string to_text(const Verdict& verdict);
void to_json(nlohmann::ordered_json& json, const Verdict& verdict);

std::string to_text(Duration duration);  // "430 ms", "2.50 s".
double milliseconds(Duration duration);

}  // namespace holdfast::harness
