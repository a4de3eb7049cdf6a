#pragma once

#include "protocol/membership/context.h"
#include "protocol/transfer/transfer_host.h"

namespace holdfast::core {

// Transfers between the ranks of a job.
class RankTransferHost final : public TransferHost {
 public:
  explicit RankTransferHost(const Context& context) : context_(context) {}

  [[nodiscard]] Member self() const override { return context_.self; }
  [[nodiscard]] Time now() const override { return context_.now; }
  [[nodiscard]] Duration backstop() const override { return context_.backstop(); }
  [[nodiscard]] std::shared_ptr<BaseDelays> make_bases() const override {
    return std::make_shared<BaseDelays>(context_.least_round_trip);
  }
  [[nodiscard]] BaseDelays::Path path_to(Member sender) const override {
    return sender.rank.value < context_.layout().size() ? context_.path_to(sender.rank) : 0;
  }
  [[nodiscard]] NodeId node_of(Member sender) const override {
    return sender.rank.value < context_.layout().size() ? context_.layout().node_of(sender.rank)
                                                        : NodeId{};
  }
  [[nodiscard]] Time last_heard(Member sender) const override {
    return context_.last_heard(sender);
  }
  [[nodiscard]] bool has_urgent_copies() const override {
    return context_.view->has_urgent_copies();
  }
  void on_stalled_by(Member sender, Time since) override {
    if (sender.rank.value < context_.layout().size() && context_.view->is_up(sender) &&
        context_.view->range({sender.rank.value}).roster.exists()) {
      context_.on_stalled_by(sender, since);
    }
  }
  void send(Member to, Message&& message) override {
    // The source of a fragment keeps nothing for those who pull it.
    const auto* release = std::get_if<Release>(std::get_if<TransferMessage>(&message));
    if (release != nullptr && is_fragment(release->block)) return;
    if (to.rank.value < context_.layout().size()) context_.send(to, std::move(message));
  }
  void count(std::string_view name) override { context_.count(name); }

 private:
  const Context& context_;
};

}  // namespace holdfast::core
