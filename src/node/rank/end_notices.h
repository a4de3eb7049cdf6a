#pragma once

#include <deque>
#include <map>
#include <optional>

#include "node/runtime/channel.h"
#include "node/runtime/networking.h"
#include "protocol/membership/view/view.h"

namespace holdfast::core {

// Tells a rank that was cut off that the job has ended, where hosts share no record of that. By the
// time its cable is mended no process is left, and refusals prove nothing. So each rank keeps a
// connection to the next ranks on the ring, which no cut breaks, as nothing is sent on it. At the
// end it writes a notice there, which its kernel goes on sending after the process has exited.
class EndNotices {
 public:
  explicit EndNotices(Networking& net) : net_(net) {}

  // Call about once a second while the job runs.
  void maintain(const View& view);
  void adopt(ConnectionPtr connection);
  // Call on stopping, and let the reactor send before this is destroyed.
  void announce(const View& view);

  // Whether a view of this one's era has closed the job. An era has one line of views, so that is
  // final. It says nothing of ranks that a recovery has taken into another era.
  bool has_heard(const View& view);
  // Whether the rank before this one should connect, and none has yet.
  [[nodiscard]] bool awaits_sender(const View& view) const;

 private:
  Networking& net_;
  std::map<Member, ChannelPtr> to_;
  std::deque<ChannelPtr> from_;  // Oldest first.
  std::optional<Epoch> closed_in_;
};

}  // namespace holdfast::core
