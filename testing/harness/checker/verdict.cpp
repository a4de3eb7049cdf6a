#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "testing/harness/checker/checker.h"

namespace holdfast::harness {
namespace {

constexpr uint64_t kExamplesOfEachFlaw = 5;

struct FlawEntry {
  std::string_view name;
  int promise;
};

constexpr std::array<FlawEntry, static_cast<size_t>(Flaw::kLast) + 1> kFlaws = {{
    {"lost", 1},
    {"stale", 2},
    {"wrong", 2},
    {"refused_but_applied", 2},
    {"bad_scan", 2},
    {"twice_won", 3},
    {"overdue", 4},
    {"unusable", 5},
    {"outside_the_odds", 5},
}};

constexpr std::array<std::string_view, 5> kPromises = {
    "acknowledged writes survive", "answers are never old", "one racing writer wins",
    "every call ends in time", "keys are soon usable again"};

}  // namespace

std::string_view name_of(Flaw flaw) { return kFlaws.at(static_cast<size_t>(flaw)).name; }

bool Verdict::kept(int promise) const {
  for (size_t flaw = 0; flaw < kFlaws.size(); ++flaw) {
    if (kFlaws[flaw].promise == promise && counts[flaw] > 0) return false;
  }
  return true;
}

void Verdict::report(Flaw flaw, std::string key, std::string explanation) {
  if (++counts[static_cast<size_t>(flaw)] <= kExamplesOfEachFlaw) {
    examples.push_back({flaw, std::move(key), std::move(explanation)});
  }
}

double milliseconds(Duration duration) { return static_cast<double>(duration.count()) / 1e3; }

std::string to_text(Duration duration) {
  const double time = milliseconds(duration);
  if (time >= 1000) return fmt::format("{:.2f} s", time / 1000);
  return fmt::format("{:.{}f} ms", time, time < 10 ? 2 : 0);
}

std::string to_text(const Verdict& verdict) {
  const std::array<std::string, 5> evidence = {
      fmt::format("{} keys audited", verdict.audited),
      fmt::format("{} calls on {} keys", verdict.calls, verdict.keys),
      fmt::format("{} writes never resolved", verdict.unresolved) +
          (verdict.unsearched > 0
               ? fmt::format(", on {} keys too many to try every order", verdict.unsearched)
               : ""),
      "slowest " + to_text(verdict.slowest_call),
      fmt::format("stall {}, {} errors on healthy ranks", to_text(verdict.stall),
                  verdict.healthy_errors)};
  std::string text;
  for (int promise = 1; promise <= 5; ++promise) {
    text += fmt::format("P{} {:<28} {:<7} {}", promise, kPromises.at(promise - 1),
                        verdict.kept(promise) ? "kept" : "BROKEN", evidence.at(promise - 1));
    for (size_t flaw = 0; flaw < kFlaws.size(); ++flaw) {
      if (kFlaws[flaw].promise == promise && verdict.counts[flaw] > 0) {
        text += fmt::format("; {} {}", verdict.counts[flaw], kFlaws[flaw].name);
      }
    }
    text += '\n';
  }
  for (const Violation& example : verdict.examples) {
    text += fmt::format("  {} {:?}: {}\n", name_of(example.flaw), example.key, example.explanation);
  }
  return text;
}

void to_json(nlohmann::ordered_json& json, const Verdict& verdict) {
  json["ok"] = verdict.ok();
  for (int promise = 1; promise <= 5; ++promise) {
    json["kept"][fmt::format("P{}", promise)] = verdict.kept(promise);
  }
  for (size_t flaw = 0; flaw < kFlaws.size(); ++flaw) {
    json["violations"][std::string(kFlaws[flaw].name)] = verdict.counts[flaw];
  }
  json["calls_checked"] = verdict.calls;
  json["keys_checked"] = verdict.keys;
  json["keys_audited"] = verdict.audited;
  json["unresolved_writes"] = verdict.unresolved;
  json["keys_unsearched"] = verdict.unsearched;
  json["healthy_errors"] = verdict.healthy_errors;
  json["slowest_call_ms"] = milliseconds(verdict.slowest_call);
  json["stall_ms"] = milliseconds(verdict.stall);
  json["examples"] = nlohmann::ordered_json::array();
  for (const Violation& example : verdict.examples) {
    json["examples"].push_back(
        fmt::format("{} {:?}: {}", name_of(example.flaw), example.key, example.explanation));
  }
}

}  // namespace holdfast::harness
