#pragma once

#include "node/bootstrap/start_context.h"

namespace holdfast::core {

// A restarted rank's way into a running job: as a guest of a live rank, it asks to become its
// rank's next incarnation.
class Rejoining {
 public:
  explicit Rejoining(StartContext& start) : start_(start) {}

  // Returns a view that includes this process, or null to try again. Throws StartError.
  ViewPtr attempt(const JobRecord& job, Channel& gateway);
  // Whether the job of the last attempt is closing, and so takes no one in.
  [[nodiscard]] bool job_is_closing() const { return closing_; }

 private:
  ViewPtr join(const JobRecord& job, Channel& gateway);
  void become(const Secret& secret, Member self);
  ViewPtr ask(Channel& gateway, Call call);
  void check_same_job(const View& view) const;
  [[nodiscard]] bool includes_us(const View& view) const;
  [[nodiscard]] Site site_in(const View& view, std::string node) const;
  void reject_if_running(const Secret& secret, const View& view);
  bool claim(Channel& gateway, const Join& join);

  StartContext& start_;
  Rank rank_{start_.config.rank};
  uint32_t nonce_ = static_cast<uint32_t>(start_.process);
  Site old_site_;  // Of the process that this one replaces.
  bool closing_ = false;
};

}  // namespace holdfast::core
