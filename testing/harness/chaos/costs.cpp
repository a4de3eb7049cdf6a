#include "testing/harness/chaos/costs.h"

#include <algorithm>

#include "testing/harness/checker/checker.h"

namespace holdfast::harness {

double Usage::per_second(uint64_t count) const {
  return length > Duration{} ? static_cast<double>(count) / milliseconds(length) * 1e3 : 0;
}

void UsageSummary::merge(const UsageSummary& other) {
  total.length += other.total.length;
  total.processor += other.total.processor;
  total.messages += other.total.messages;
  total.bytes += other.total.bytes;
  most_messages = std::ranges::max(other.most_messages, most_messages, {}, [](const Usage& each) {
    return each.per_second(each.messages);
  });
  most_processor = std::ranges::max(other.most_processor, most_processor, {}, &Usage::core_share);
}

void Costs::merge(const Costs& other) {
  last_launch = std::max(last_launch, other.last_launch);
  last_opening = std::max(last_opening, other.last_opening);
  opening_bytes = std::max(opening_bytes, other.opening_bytes);
  bytes_beyond_data = std::max(bytes_beyond_data, other.bytes_beyond_data);
  sockets = std::max(sockets, other.sockets);
  idle.merge(other.idle);
  calm.merge(other.calm);
  struck.resize(std::max(struck.size(), other.struck.size()));
  for (size_t index = 0; index < other.struck.size(); ++index) {
    struck[index].merge(other.struck[index]);
  }
  race = std::max(race, other.race);
  race_winners += other.race_winners;
  race_losers += other.race_losers;
}

}  // namespace holdfast::harness
