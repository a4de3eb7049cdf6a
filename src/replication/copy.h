#pragma once

#include <optional>

#include "replication/pipeline.h"

namespace holdfast::core {

// The sending end of one copy: answers a learner's manifests with what differs, at a set pace
// or as fast as the network carries it, whichever is less.
class Copy {
 public:
  Copy(const Services& services, const Replica& replica, Term term, Member learner,
       uint32_t number);
  Copy(const Copy&) = delete;
  Copy& operator=(const Copy&) = delete;
  ~Copy();

  [[nodiscard]] Member learner() const { return learner_; }
  [[nodiscard]] uint32_t number() const { return number_; }
  [[nodiscard]] bool done() const { return done_; }
  // Once the learner confirms this round, it has applied the writes that the pages left out.
  [[nodiscard]] uint64_t last_round() const { return last_round_; }

  void on(CopyAsk&& ask);
  void on_link_lost();
  Time tick(Pipeline& pipeline);

 private:
  void start();
  [[nodiscard]] CopyPage page_for(const CopyAsk& ask, size_t byte_limit) const;
  [[nodiscard]] seconds time_allowed() const;
  [[nodiscard]] uint64_t rate() const;
  [[nodiscard]] Duration stagger() const;

  const Services& services_;
  const Replica& replica_;
  Term term_;
  Member learner_;
  uint32_t number_;
  Version began_at_;  // The learner gets every later write from the log.
  Time start_again_at_;
  std::optional<CopyAsk> ask_;
  std::string reached_;
  uint64_t last_round_ = 0;
  bool asked_ = false;
  bool done_ = false;
  Pacer pacer_;
  Window::Ticket page_ = Window::kNoTicket;
};

}  // namespace holdfast::core
