#pragma once

#include "node/bootstrap/start_context.h"

namespace holdfast::core {

// Checks a restarted rank against what the ranks of the launch agreed on. A check that may pass
// later gives its reason in StartContext::obstacle, and one that never can throws StartError.
class RestartChecks {
 public:
  RestartChecks(StartContext& start, const JobRecord& job, const View& view)
      : start_(start), job_(job), view_(view) {}

  void check_batch_job() const;
  void check_limits() const;
  // A rank with another snapshot, or with none, joins only once the others have loaded its share.
  [[nodiscard]] bool suits_restore() const;
  // This rank's address on the job's network. `reached` is the one from which it found the job.
  [[nodiscard]] std::optional<Address> address(const Address& reached) const;
  // The name of this rank's node, which is at `address`.
  [[nodiscard]] std::string node(const Address& address) const;

 private:
  [[nodiscard]] std::vector<Address> job_addresses() const;
  // The rank that is closest to this host, by address.
  [[nodiscard]] Interface neighbour() const;
  [[nodiscard]] bool reaches_most(const Address& own) const;

  StartContext& start_;
  const JobRecord& job_;
  const View& view_;
};

}  // namespace holdfast::core
