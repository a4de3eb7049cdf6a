#pragma once

#include <map>

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"

namespace holdfast::core {

// A watcher is patient with a silent rank that its ranges could go round. These reports tell it
// that one cannot after all, or that a block waits. They begin no inquiry, so they accuse nobody
// who would not be accused in a job without benches.
class StallReports {
 public:
  StallReports(const Context& context, const Router& router) : context_(context), router_(router) {}

  Time report(Member holder, Time since);  // As Membership::on_stalled_by.
  void on(Stalled stalled, uint32_t choice = 0);
  [[nodiscard]] bool has(Member suspect) const;  // A recent one, for this rank as its watcher.

 private:
  void forget_old(std::map<Member, Time>& times) const;

  const Context& context_;
  const Router& router_;
  std::map<Member, Time> sent_at_;
  std::map<Member, Time> received_at_;
  uint32_t reports_ = 0;
};

}  // namespace holdfast::core
