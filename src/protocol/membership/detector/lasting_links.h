#pragma once

#include <vector>

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"

namespace holdfast::core {

// Opens the links that a rank keeps, before a call or a failure needs them: to its neighbours on
// the ring, its fellow holders and its contacts. Only a few dials are under way at a time, so they
// take what room the network has and build no queue.
//
// A rank that finds itself suspended tries them all, as a cut may have broken any, and returns only
// afterwards. Its node has thousands to replace, and is slow to all who depend on it meanwhile. If
// they meet a queue it takes its time, as a whole domain may be coming back through one uplink.
class LastingLinks {
 public:
  LastingLinks(const Context& context, const Router& router)
      : context_(context), router_(router), review_at_(context.now) {}

  void on_view();
  // Returns whether that answer had to wait for one of these dials.
  bool on_probe_answer(Member from);
  void on_link_lost(Member peer, LinkLoss loss);
  Time tick();

  // A rank that the job cannot do without does not wait for paced dials.
  [[nodiscard]] bool delays_return(bool is_needed = false) const {
    return context_.now < return_by_ || (!is_needed && context_.now < paced_until_);
  }

 private:
  struct Dial {
    Member peer;
    Time began;
    bool was_open;
  };

  [[nodiscard]] std::vector<Rank> wanted() const;
  void pace_return();
  [[nodiscard]] bool is_hurried() const {
    return context_.now < return_by_ && context_.now >= paced_until_;
  }

  const Context& context_;
  const Router& router_;
  std::vector<Rank> left_;  // The next is last.
  std::vector<Dial> dials_;
  Epoch since_ = context_.view->state(context_.self.rank).since;
  Time review_at_;
  Time rest_until_ = Time::min();
  Time return_by_ = Time::min();
  Time paced_until_ = Time::min();
};

}  // namespace holdfast::core
