#include "net/rejoining.h"

#include <fmt/format.h>

#include "net/address.h"

namespace holdfast::core {

ViewPtr Rejoining::attempt(const Secret& secret, Channel& gateway) {
  closing_ = false;
  opening_.obstacle = fmt::format(
      "a job runs in {:?}, but has not taken rank {} back; see `holdfast status`, and if too many "
      "of its nodes are down, `holdfast recover`",
      opening_.directory.path(), rank_.value);
  const Address address = opening_.address_behind(gateway);
  ViewPtr view = ask(gateway, {.op = Op::kView});
  if (!view) return nullptr;
  check_same_job(*view);
  if (includes_us(*view)) return view;  // An earlier attempt worked, and its answer was lost.
  if (!may_replace(secret, *view)) return nullptr;

  // From now on ranks may dial the new incarnation, and a refusal would tell them that it is dead.
  const Member old = view->member(rank_);
  opening_.station.identity.secret = secret;
  opening_.station.identity.self = {rank_, old.incarnation.next()};
  view = ask(gateway, {.op = Op::kJoin, .value = encode_value(Join{old, address, nonce_})});
  return view && includes_us(*view) ? view : nullptr;
}

ViewPtr Rejoining::ask(Channel& gateway, Call call) {
  const auto outcome =
      ask_gateway(opening_.station.reactor, gateway, std::move(call), opening_.config.interrupted);
  const ViewPtr view = view_in(outcome);
  closing_ = view && view->closing();
  return closing_ ? nullptr : view;
}

void Rejoining::check_same_job(const View& view) const {
  const uint32_t size = view.layout().size();
  if (size == opening_.config.size) return;
  throw StartError(
      fmt::format("a job of {} ranks still runs in {:?}, and this one has HOLDFAST_SIZE {}; give "
                  "each job its own HOLDFAST_DIR",
                  size, opening_.directory.path(), opening_.config.size));
}

bool Rejoining::includes_us(const View& view) const { return view.state(rank_).nonce == nonce_; }

// A join discards the rank's copies, so a job launched twice by mistake must not get that far.
bool Rejoining::may_replace(const Secret& secret, const View& view) {
  const RankState& state = view.state(rank_);
  if (state.standing == Standing::kDead) return true;
  const auto presence = opening_.probe(secret, view.member(rank_), state.address);
  if (presence == Opening::Presence::kAlive) opening_.reject_duplicate(state.address);
  return presence == Opening::Presence::kGone || !view.is_up(rank_);
}

}  // namespace holdfast::core
