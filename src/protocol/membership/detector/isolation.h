#pragma once

#include <optional>

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"

namespace holdfast::core {

// Finds out whether this rank is the one that is cut off. It is, if it has doubted others for a
// second and meanwhile heard from nobody outside its own domain. Nothing that it says can then
// reach a majority of the council, and whatever it queues would burst on the job at its return. So
// it suspects nobody, and only probes one of its lasting links at a time.
class Isolation {
 public:
  Isolation(const Context& context, const Router& router) : context_(context), router_(router) {}

  // Returns whether that ends a time of being cut off.
  bool on_heard(Member from) { return (unheard_since_ != kNever || inquiry_) && note_heard(from); }
  void on_own_pause();
  Time tick(bool has_doubts);

  [[nodiscard]] bool is_cut_off() const { return cut_off_; }
  // For guests, which ask again and again while they wait. It needs no doubts, as a rank that
  // watches only its own node has none, and it also holds for a seat, which never goes quiet.
  bool hears_nobody();

 private:
  // Since guests first asked, with no word from outside.
  struct Inquiry {
    Time probe_at;
    int64_t probes = 0;
  };

  bool note_heard(Member from);
  [[nodiscard]] bool is_outside(Rank rank) const;
  void probe_outside();

  const Context& context_;
  const Router& router_;
  Time unheard_since_ = kNever;  // While there are no doubts, never.
  std::optional<Inquiry> inquiry_;
  Time probe_at_ = kNever;
  uint32_t probes_ = 0;
  bool cut_off_ = false;
};

}  // namespace holdfast::core
