#pragma once

#include <vector>

#include "kademlia/router.h"
#include "membership/context.h"

namespace holdfast::core {

// Opens the links that a rank keeps, before a call or a failure needs them: to its neighbours on
// the ring, its fellow holders and its contacts. Only a few dials are under way at a time, so they
// take what room the network has and build no queue.
class LastingLinks {
 public:
  LastingLinks(const Context& context, const Router& router)
      : context_(context), router_(router), review_at_(context.now) {}

  void on_view();
  // Returns whether that answer had to wait for one of these dials.
  bool on_probe_answer(Member from);
  void on_link_lost(Member peer) { on_probe_answer(peer); }
  Time tick();

 private:
  struct Dial {
    Member peer;
    Time began;
  };

  [[nodiscard]] std::vector<Rank> wanted() const;

  const Context& context_;
  const Router& router_;
  std::vector<Rank> left_;  // The next is last.
  std::vector<Dial> dials_;
  Epoch up_since_ = context_.view->state(context_.self.rank).since;
  Time review_at_;
};

}  // namespace holdfast::core
