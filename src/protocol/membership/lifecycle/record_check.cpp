#include "protocol/membership/lifecycle/record_check.h"

#include "protocol/flow/timing.h"
#include "protocol/membership/lifecycle/strangers.h"

namespace holdfast::core {
namespace {

constexpr Duration kCheckPeriod = seconds(1);
// Through a long cut much of the job may be asking, so later checks are spaced by its size.
constexpr uint32_t kQuickChecks = 4;
constexpr uint32_t kMostChecksInPeriod = 1024;

}  // namespace

Time RecordCheck::tick() {
  if (context_.now >= due_) check();
  return due_ + kCheckPeriod;  // A heartbeat wakes the rank long before, at no extra cost.
}

void RecordCheck::check() {
  const View& view = *context_.view;
  const Members watched = watched_by(view, context_.self.rank);
  const auto before = std::exchange(
      watched_, watched.empty() ? std::nullopt : std::optional<Member>(watched.front()));
  const bool heard = std::exchange(heard_, false);
  const bool in_touch = view.is_up(context_.self) && (heard || !watched_ || watched_ != before);
  silent_rounds_ = in_touch ? 0 : silent_rounds_ + 1;
  const uint32_t spacing = 1 + view.layout().size() / kMostChecksInPeriod;
  if (!in_touch && (silent_rounds_ <= kQuickChecks || silent_rounds_ % spacing == 0)) {
    context_.count("record_asked");
    job_has_ended_ = context_.host.job_has_ended();
    ask_a_stranger();
  }
  due_ = context_.now + kCheckPeriod;
}

// Every process that this rank knows may have been replaced since, and nobody dials a rank that is
// taken for dead.
void RecordCheck::ask_a_stranger() {
  const View& view = *context_.view;
  std::vector<Contact> strangers = context_.host.contacts_on_record();
  std::erase_if(strangers, [&](const Contact& each) {
    return each.rank.value >= view.layout().size() ||
           each.incarnation <= view.state(each.rank).incarnation;
  });
  if (strangers.empty()) return;
  context_.count("stranger_on_record_asked");
  const Contact& chosen = strangers[context_.random() % strangers.size()];
  ask_stranger(context_, {chosen.rank, chosen.incarnation}, chosen.address);
}

}  // namespace holdfast::core
