#include "membership/detector/false_alarms.h"

#include "flow/timing.h"

namespace holdfast::core {
namespace {

constexpr Duration kSoonBack = seconds(3);
constexpr Duration kTogether = milliseconds(300);
constexpr Duration kMemory = seconds(30);
constexpr size_t kMaxSuspensions = 256;
constexpr size_t kMaxAlarms = 16;

}  // namespace

void FalseAlarms::on_view(const ViewNews& news) {
  const View& view = *context_.view;
  while (!suspensions_.empty() && (context_.now > suspensions_.front().time + kSoonBack ||
                                   suspensions_.size() >= kMaxSuspensions)) {
    suspensions_.pop_front();
  }
  std::erase_if(alarms_, [&](const Alarm& alarm) { return context_.now > alarm.time + kMemory; });
  for (const Rank rank : news.up) note_return(view.member(rank));

  Suspension suspension{context_.now};
  for (const Rank rank : news.down) {
    if (!view.is_up(rank)) suspension.members.push_back(view.member(rank));
  }
  if (!suspension.members.empty()) suspensions_.push_back(std::move(suspension));
}

void FalseAlarms::note_return(Member who) {
  const Alarm alarm{context_.now, context_.layout().node_of(who.rank),
                    context_.layout().domain_of(who.rank)};
  const bool counted = std::ranges::any_of(alarms_, [&](const Alarm& earlier) {
    return earlier.node == alarm.node ||
           (earlier.domain == alarm.domain && alarm.time < earlier.time + kTogether);
  });
  if (counted || std::ranges::none_of(suspensions_, [&](const Suspension& suspension) {
        return std::ranges::binary_search(suspension.members, who);
      })) {
    return;
  }
  if (alarms_.size() == kMaxAlarms) alarms_.erase(alarms_.begin());
  alarms_.push_back(alarm);
}

size_t FalseAlarms::recent() const {
  return std::ranges::count_if(
      alarms_, [&](const Alarm& alarm) { return context_.now <= alarm.time + kMemory; });
}

}  // namespace holdfast::core
