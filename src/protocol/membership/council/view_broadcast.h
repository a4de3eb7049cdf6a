#pragma once

#include <functional>
#include <map>
#include <optional>

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"
#include "protocol/membership/council/image_pages.h"
#include "protocol/membership/view/view_news.h"

namespace holdfast::core {

// The only writer of Context::view. Passes each decided change down the buckets to one rank of each
// node, and on to the others there. Fetches those that this rank has missed.
class ViewBroadcast {
 public:
  using OnView = std::function<void(const ViewNews&, bool standings_changed)>;
  // `view` and `stranded` are those of `context`.
  ViewBroadcast(const Context& context, ViewPtr& view, bool& stranded, Router& router,
                OnView on_view)
      : context_(context),
        view_(view),
        stranded_(stranded),
        router_(router),
        on_view_(std::move(on_view)) {}

  // This rank's proposer has had `change` accepted.
  void decide(const Change& change);
  void on_decided(Member from, const Decided& decided);
  // Returns whether it brought a newer view.
  bool on_update(Member from, ViewUpdate&& update);
  void on_fetch(Member from, const FetchPage& fetch);

  // `source` has a view that is newer than this rank's.
  void want(Member source, Epoch epoch);
  // The same for a restarted rank that this view does not have yet. It is asked directly, as every
  // rank that this view does have may be gone.
  void fetch_from_stranger(Member source, const Address& address);
  // Tells a peer that has shown an older epoch that there is a newer view.
  void inform(Member peer, Epoch its_epoch);
  // Sends what follows `its_epoch`, even to a member that a restart has replaced.
  void update(Member peer, const Address& address, Epoch its_epoch);
  Time tick();

 private:
  void advance(std::span<const Change> changes);
  void on_page(Member from, const ImagePage& page);
  void adopt(ViewImage&& image);
  void publish(const std::map<Rank, RankState>& before, bool reset);
  Time fetch();
  void relay_later(const Decided& decided);
  void relay(const Decided& decided);
  // Unlike Context::send, reaches a member that is not current in this rank's view.
  void send_at(Member to, const Address& address, MembershipMessage&& message);

  const Context& context_;
  ViewPtr& view_;
  bool& stranded_;
  Router& router_;
  OnView on_view_;
  ImageSource images_{context_};
  ImageReader reader_;
  Epoch wanted_;
  Member source_;  // The last to show the wanted view.
  uint32_t fetches_ = 0;
  Time fetch_at_ = kNever;
  std::optional<Decided> to_relay_;  // To be passed on once this rank has reached its view.
  std::map<Member, Time> informed_;
};

}  // namespace holdfast::core
