#include "node/guest/home_rank.h"

#include <algorithm>

#include "node/directory/directory.h"
#include "node/runtime/address.h"
#include "protocol/membership/view/thin_ranks.h"

namespace holdfast::core {

GuestPlace place_of_guest(std::string node) {
  GuestPlace place{std::move(node), {}, random_number()};
  for (const Interface& each : host_interfaces()) {
    if (!is_loopback(each.address)) place.addresses.push_back(each.address);
  }
  return place;
}

std::optional<Contact> home_rank(const View& view, const GuestPlace& place) {
  if (place.gateway) {
    const bool is_up = place.gateway->value < view.layout().size() && view.is_up(*place.gateway);
    return is_up ? std::optional(contact_of(view, *place.gateway)) : std::nullopt;
  }
  if (place.thin && view.numbering().is_thin(*place.thin)) {
    const Rank host = reported_state(view, *place.thin).host.rank;
    if (view.takes_roles(host)) return contact_of(view, host);
  }
  std::vector<Rank> named;
  std::vector<Rank> addressed;
  std::vector<Rank> all;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (!view.takes_roles(rank)) continue;
    all.push_back(rank);
    if (view.layout().site_of(rank).node == place.node) named.push_back(rank);
    if (std::ranges::count(place.addresses, view.state(rank).address.ip, &Address::ip) > 0) {
      addressed.push_back(rank);
    }
  }
  if (all.size() <= kMaxContacts) all.clear();
  for (const std::vector<Rank>* ranks : {&named, &addressed, &all}) {
    if (ranks->empty()) continue;
    const Rank rank = (*ranks)[place.draw % ranks->size()];
    return contact_of(view, rank);
  }
  return std::nullopt;
}

}  // namespace holdfast::core
