#pragma once

#include "node/bootstrap/start_context.h"

namespace holdfast::core {

// One rank's part in the launch. The roster goes down a tree, "ready" comes up, and "launched" goes
// down, so that no rank watches for heartbeats while another still builds its view.
class LaunchTree {
 public:
  // From now on this process answers to the secret of the roster's launch.
  LaunchTree(StartContext& start, const Secret& meeting, EncodedRoster roster);

  // Builds view 0, passes the roster on, checks the network, and waits for the ranks below. Gives
  // kReady, kUnconnected or kFailed.
  Progress prepare();
  // Passes on how the start ended.
  void conclude(const Progress& progress);

  [[nodiscard]] const Trial& trial() const { return roster_.trial; }
  [[nodiscard]] Secret secret() const { return launch_secret(meeting_, {trial().leader}); }
  [[nodiscard]] const ViewPtr& view() const { return view_; }

 private:
  struct Child {
    Member member;
    ChannelPtr channel;
    std::optional<Progress> outcome;

    [[nodiscard]] bool is(Progress::Stage stage) const {
      return outcome && outcome->stage == stage;
    }
  };

  std::string build_view();
  void adopt_children_of(Rank parent);
  [[nodiscard]] bool is_absent(Rank rank) const {
    return std::ranges::binary_search(absent_, rank);
  }
  [[nodiscard]] bool is_first_on_host() const;
  std::optional<Progress> poll_children();
  std::optional<Progress> poll_child(Child& child);
  [[nodiscard]] bool has_waited(Duration length) const;
  [[nodiscard]] Duration patience() const;
  [[nodiscard]] Progress unconnected(Rank rank, bool refused) const;

  StartContext& start_;
  Secret meeting_;
  EncodedRoster roster_;
  Time began_;
  ViewPtr view_;
  std::vector<Rank> absent_;
  Rank root_;  // It stands in rank 0's place, and its own place is passed over.
  std::vector<Child> children_;
};

}  // namespace holdfast::core
