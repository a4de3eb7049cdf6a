#pragma once

#include <optional>
#include <string>

#include "base/types.h"
#include "node/runtime/presence.h"

namespace holdfast::core {

// When a rank that waits for the launch looks at the job's directory.
//
// Each rank has one turn in a period that grows with the job, which bounds the load on the file
// system. The turns of a host's ranks are spread evenly, and the first of them to register tells
// the others. So a host of eight ranks waits for about an eighth of the period.
class LookSchedule {
 public:
  LookSchedule(const std::string& directory, uint32_t rank, uint32_t size);

  [[nodiscard]] Duration time_to_turn(Time now) const;

  void tell_host() {
    if (!told_) told_.emplace(name_);
  }
  void note_look() { was_told_ = watch_.may_exist(); }
  // Whether a rank of this host has registered since the last look.
  [[nodiscard]] bool has_news() const { return !was_told_ && watch_.may_exist(); }

 private:
  std::string name_;
  PresenceWatch watch_{name_};
  Duration period_;
  Duration turn_;  // Within the period, by the host's clock.
  std::optional<Presence> told_;
  bool was_told_ = false;
};

}  // namespace holdfast::core
