#pragma once

#include <functional>
#include <list>
#include <map>

#include "protocol/coding/pace.h"
#include "protocol/replication/stripes.h"

namespace holdfast::core {

// Finishes the confirmed reads that have found heads. A reader that can gather is sent the head.
// For any other, and for a block that many read, this rank gathers and answers with the block.
class CodedReads {
 public:
  using Finish = std::function<void(ReturnPath, Value)>;  // Sends the answer, given the block.
  struct Read {
    ReturnPath path;
    Time expires = kNever;
    Finish finish;
  };

  CodedReads(const Services& services, Stripes& stripes) : services_(services), stripes_(stripes) {}

  // For a get or a wait, whose outcome has a head for its value.
  void answer(Read&& read, Outcome outcome);
  void gather(Read&& read, const std::optional<Head>& head, bool is_hot = false);
  // For the end of a generation. Origins do not send their gets again by themselves if the same
  // rank serves the next.
  void refuse_all();
  Time tick();

 private:
  struct Pending : Read {
    std::shared_ptr<const Gather> gather;
    Stripes::Hold hold;
    bool ends_call = false;  // When it expires.
    Time complain_at;
  };
  struct Reads {
    RecentBytes bytes;
    Time last = Time::min();
    uint32_t in_a_row = 0;  // With hardly a gap.
  };

  [[nodiscard]] bool is_hot_after_read(const Head& head, const ReturnPath& path, bool is_here);
  void say_unreadable(ReturnPath path, const std::optional<Head>& head);
  bool try_to_finish(Pending& pending);
  void complain_if_blocked(Pending& pending);

  const Services& services_;
  Stripes& stripes_;
  std::list<Pending> pending_;
  std::map<std::pair<StripeName, std::optional<NodeId>>, Reads> reads_;  // Of a node, or all.
  Time forget_readers_at_;
};

}  // namespace holdfast::core
