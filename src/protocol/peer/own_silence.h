#pragma once

#include "protocol/membership/context.h"
#include "protocol/membership/view/view_news.h"

namespace holdfast::core {

// Whether this rank is cut off from all others, or has just been. A failed try then says nothing of
// its link, and a block that took another hop for it would only begin anew.
class OwnSilence {
 public:
  void on_heard(Time now) {
    if (is_silent(now)) ended_ = now;
    heard_ = now;
  }
  // The ranks of a node that is cut off still hear each other, so only a view tells them.
  void on_view(const Context& context, const ViewNews& news) {
    const Rank self = context.self.rank;
    if (std::ranges::count(news.down, self) > 0 && !context.view->state(self).bad_path) {
      ended_ = context.now;
    }
  }

  [[nodiscard]] bool explains_setbacks(Time now) const {
    return is_silent(now) || now < ended_ + kSpan;
  }

 private:
  static constexpr Duration kSpan = seconds(1);  // Many heartbeats, and time to renew the links.

  [[nodiscard]] bool is_silent(Time now) const { return heard_ < now - kSpan; }

  Time heard_ = kNever;
  Time ended_ = Time::min();
};

}  // namespace holdfast::core
