#pragma once

#include "net/opening.h"

namespace holdfast::core {

// One rank's part in the launch. The roster goes down a tree, "ready" comes up, and "launched" goes
// down, so that no rank watches for heartbeats while another still builds its view.
class LaunchTree {
 public:
  explicit LaunchTree(Opening& opening) : opening_(opening) {}

  // Builds view 0, passes the roster on, and waits for the ranks below. Gives kReady or kFailed.
  Progress prepare(const EncodedRoster& encoded);
  // Passes on how the start ended.
  void conclude(const Progress& progress);

  [[nodiscard]] const ViewPtr& view() const { return view_; }

 private:
  struct Child {
    Member member;
    ChannelPtr channel;
    bool ready = false;
  };

  std::string build_view(const EncodedRoster& encoded);
  std::string attend(Child& child, const EncodedRoster& encoded, bool overdue);

  Opening& opening_;
  ViewPtr view_;
  std::vector<Child> children_;
};

}  // namespace holdfast::core
