#include "membership/detector/witness.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxChecks = 128;

}  // namespace

void Witness::on_ask(Member asker, const AskWitness& ask) {
  if (checks_.size() == kMaxChecks || !context_.view->is_current(ask.suspect)) return;
  checks_.push_back({asker, ask.suspect, ask.stamp, context_.now, context_.now});
}

void Witness::testify(Finding finding, absl::FunctionRef<bool(const Check&)> applies) {
  std::erase_if(checks_, [&](const Check& check) {
    if (!applies(check)) return false;
    context_.send(check.asker, Testimony{check.suspect, check.stamp, finding});
    return true;
  });
}

void Witness::on_probe_answer(Member from, Time sent) {
  testify(Finding::kAnswers,
          [&](const Check& check) { return check.suspect == from && sent >= check.began; });
}

void Witness::on_broken(Member peer) {
  for (Check& check : checks_) {
    if (check.suspect != peer || check.probe_at != kNever) continue;
    check.probe_at = context_.now + doubled(milliseconds(1), check.breaks++, kWitnessWait);
  }
}

void Witness::on_refused(Member peer) {
  testify(Finding::kRefuses, [&](const Check& check) { return check.suspect == peer; });
}

void Witness::on_own_pause() {
  for (Check& check : checks_) check.began = check.probe_at = context_.now;
}

Time Witness::tick() {
  const Time now = context_.now;
  const Duration wait = timeouts_.stretch(kWitnessWait);
  testify(Finding::kSilent, [&](const Check& check) { return now >= check.began + wait; });
  Time next = kNever;
  for (Check& check : checks_) {
    if (now >= check.probe_at) {
      check.probe_at = kNever;
      context_.send(check.suspect, Probe{stamp_of(now)});
    }
    next = std::min({next, check.probe_at, check.began + wait});
  }
  return next;
}

}  // namespace holdfast::core
