#include "membership/witness.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxErrands = 128;

}  // namespace

void Witness::on_ask(Member asker, const AskWitness& ask) {
  if (errands_.size() == kMaxErrands || !context_.view->is_current(ask.suspect)) return;
  errands_.push_back({asker, ask.suspect, ask.stamp, context_.now, context_.now});
}

void Witness::testify(Finding finding, absl::FunctionRef<bool(const Errand&)> applies) {
  std::erase_if(errands_, [&](const Errand& errand) {
    if (!applies(errand)) return false;
    context_.send(errand.asker, Testimony{errand.suspect, errand.stamp, finding});
    return true;
  });
}

void Witness::on_probe_answer(Member from, Time sent) {
  testify(Finding::kAnswers,
          [&](const Errand& errand) { return errand.suspect == from && sent >= errand.began; });
}

void Witness::on_broken(Member peer) {
  for (Errand& errand : errands_) {
    if (errand.suspect != peer || errand.probe_at != kNever) continue;
    errand.probe_at = context_.now + doubled(milliseconds(1), errand.breaks++, kWitnessWait);
  }
}

void Witness::on_refused(Member peer) {
  testify(Finding::kRefuses, [&](const Errand& errand) { return errand.suspect == peer; });
}

void Witness::listen_afresh() {
  for (Errand& errand : errands_) errand.began = errand.probe_at = context_.now;
}

Time Witness::tick() {
  const Time now = context_.now;
  const Duration wait = patience_.stretch(kWitnessWait);
  testify(Finding::kSilent, [&](const Errand& errand) { return now >= errand.began + wait; });
  Time next = kNever;
  for (Errand& errand : errands_) {
    if (now >= errand.probe_at) {
      errand.probe_at = kNever;
      context_.send(errand.suspect, Probe{stamp_of(now)});
    }
    next = std::min({next, errand.probe_at, errand.began + wait});
  }
  return next;
}

}  // namespace holdfast::core
