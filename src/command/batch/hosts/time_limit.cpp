#include "command/batch/hosts/time_limit.h"

#include "command/batch/hosts/presets.h"

namespace holdfast::tools {
namespace {

constexpr std::chrono::seconds kLookAtLimit{60};
constexpr std::chrono::seconds kLongestWaitForLimit{3};

}  // namespace

bool TimeLimit::follow(bool is_due) {
  if (orders_.limit_query.empty()) return false;
  const Clock::time_point now = Clock::now();
  const bool needs_answer = !std::exchange(has_asked_when_due_, is_due) && is_due;
  try {
    if (needs_answer || now >= asked_ + kLookAtLimit) {
      asked_ = now;
      query_.emplace(Launch{orders_.limit_query});
    }
    if (query_ && query_->exit_code()) {
      if (query_->exit_code() == 0) renew_time_limit(query_->output(), orders_);
      query_.reset();
    }
  } catch (const std::exception&) {
    query_.reset();  // The last answer stands.
  }
  return is_due && query_ && now < asked_ + kLongestWaitForLimit;
}

std::optional<JobStatus> TimeLimit::times() const {
  if (orders_.time_limit == core::Duration{}) return std::nullopt;
  return JobStatus{.time_left = orders_.ends_at - time_since_1970(),
                   .time_limit = orders_.time_limit};
}

}  // namespace holdfast::tools
