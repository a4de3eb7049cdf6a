#include "protocol/membership/detector/stall_reports.h"

namespace holdfast::core {

void StallReports::forget_old(std::map<Member, Time>& times) const {
  std::erase_if(times, [&](const auto& each) { return context_.now >= each.second + kHoldUp; });
}

// Each report takes another first hop, as the usual one may have failed with the holder.
Time StallReports::report(Member holder, Time since) {
  const Time now = context_.now;
  if (since > now) return since;
  const Duration silence = kHeartbeatPeriod + context_.slack() + context_.restraint();
  forget_old(sent_at_);
  const auto sent = sent_at_.find(holder);
  const Time due = std::max({since, context_.last_heard(holder),
                             sent != sent_at_.end() ? sent->second + kHoldUp / 2 : Time::min()}) +
                   silence;
  if (now < due) return due;
  if (context_.meets_queues()) return now + silence;
  sent_at_[holder] = now;
  context_.count("stall_reported");
  for (const Member watcher : watchers_of(*context_.view, holder.rank)) {
    on({holder, watcher.rank}, reports_++ % 3);
  }
  return now + silence;
}

void StallReports::on(Stalled stalled, uint32_t choice) {
  if (stalled.watcher == context_.self.rank) {
    forget_old(received_at_);
    if (context_.view->is_up(stalled.suspect)) received_at_[stalled.suspect] = context_.now;
  } else if (stalled.watcher.value < context_.layout().size() && stalled.hops_left-- > 0) {
    const bool is_linked = context_.is_linked(stalled.watcher);
    context_.send(is_linked ? stalled.watcher : router_.first_hop(stalled.watcher, choice),
                  stalled);
  }
}

bool StallReports::has(Member suspect) const {
  const auto found = received_at_.find(suspect);
  return found != received_at_.end() && context_.now < found->second + kHoldUp;
}

}  // namespace holdfast::core
