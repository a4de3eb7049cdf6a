#include "protocol/flow/call_meter.h"

#include <algorithm>
#include <bit>

#include "base/user_name.h"

namespace holdfast::core {

void CallMeter::on_end(const Call& call, const Outcome& outcome, Duration took) {
  const Status status = outcome.status;
  size_t bytes = 0;
  if (status == Status::kOk) {
    bytes = call.value.size() + outcome.value.size();
    (is_write(call.op) ? stats_.written_bytes : stats_.read_bytes) += bytes;
  } else {
    if (status == Status::kUnavailable || status == Status::kUnknown) ++stats_.errors;
    if (status == Status::kUnknown) ++stats_.unknown_writes;
    if (status == Status::kUnavailable && outcome.is_lost) ++stats_.lost_calls;
    if (status == Status::kFull) ++stats_.full_writes;
  }
  if (call.op != Op::kWait) count_time(took);
  count_key(call.key, bytes);
}

void CallMeter::count_time(Duration took) {
  const auto microseconds = static_cast<uint64_t>(std::max(took, Duration{}).count());
  ++stats_.latency[std::min<size_t>(std::bit_width(microseconds), stats_.latency.size() - 1)];
  stats_.latency_sum_us += microseconds;
}

void CallMeter::count_key(std::string_view key, size_t value_bytes) {
  if (now_ >= current_.began + kSlot) {
    while (!earlier_.empty() && earlier_.front().began <= now_ - kWindow) earlier_.pop_front();
    earlier_.push_back(std::exchange(current_, {now_}));
    next_drawn_ = 1;
  }
  if (++current_.calls >= next_drawn_) draw(key, value_bytes);
}

// Reservoir sampling: call n replaces the sample with chance 1/n. After call n, the next to do so
// is n divided by a uniform fraction.
void CallMeter::draw(std::string_view key, size_t value_bytes) {
  const std::string_view name = user_name_of(key);
  current_.key = name.substr(0, kSurveyedKeyBytes);
  if (name.size() > kSurveyedKeyBytes) current_.key += "...";
  current_.value_bytes = value_bytes;
  next_drawn_ = current_.calls * std::minstd_rand::max() / random_() + 1;
}

std::vector<KeyLoad> CallMeter::recent_keys() const {
  std::vector<KeyLoad> keys;
  const auto add = [&](const Sample& sample) {
    if (sample.began <= now_ - kWindow) return;
    keys.push_back({sample.key, sample.calls * (std::chrono::hours(1) / kWindow),
                    sample.calls * sample.value_bytes / (kWindow / std::chrono::seconds(1)), 1});
  };
  std::ranges::for_each(earlier_, add);
  add(current_);
  return keys;
}

}  // namespace holdfast::core
