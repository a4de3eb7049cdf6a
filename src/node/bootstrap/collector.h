#pragma once

#include "node/bootstrap/start_context.h"

namespace holdfast::core {

// The rank that `rank` registers through: the first of its run of 64 ranks, or of about the square
// root of `size` if that is more. So no rank hears from more than a few hundred hosts.
Rank collector_of(Rank rank, uint32_t size);

// Passes the registrations of other ranks on to rank 0 in batches, and its answers back. If rank 0
// does not answer, it hangs up on them, and they then ask rank 0 themselves.
class Collector {
 public:
  // Works throughout every wait of `start`.
  Collector(StartContext& start, const Meeting& meeting);
  Collector(const Collector&) = delete;
  Collector& operator=(const Collector&) = delete;
  ~Collector();

  // Tells the other ranks through the directory. With no address, they go to rank 0.
  void publish(const std::optional<Address>& address);
  // Registrations wait until this rank has found rank 0.
  void set_rank_zero(const Address& address) { rank_zero_ = address; }

 private:
  void advance();
  void answer_batch();

  StartContext& start_;
  Secret secret_;
  Rank root_;
  std::optional<Address> rank_zero_;
  bool published_ = false;
  Registrations next_batch_;
  std::vector<ChannelPtr> waiting_;  // The senders of next_batch_.
  ChannelPtr upstream_;
  std::vector<ChannelPtr> asked_;  // The senders of what upstream_ carries.
  Time asked_at_;
};

}  // namespace holdfast::core
