#pragma once

#include "node/directory/directory.h"

namespace holdfast::core {

// Where a guest runs. It is the value of Op::kHome.
struct GuestPlace {
  std::string node;
  std::vector<Address> addresses;  // Of its host, without loopback.
  uint64_t draw = 0;               // Chooses among equals.
  std::optional<Rank> thin;        // The rank that it is. Its host is then its home.
  std::optional<Rank> gateway;     // If set, that one is the answer for as long as it is up.
  HOLDFAST_FIELDS(node, addresses, draw, thin, gateway)
};

GuestPlace place_of_guest(std::string node);

// The answer to Op::kHome: a rank of the guest's own node, known by its name or else by an address.
// Failing that, any rank if the job has more than its record lists, so that guests spread evenly.
std::optional<Contact> home_rank(const View& view, const GuestPlace& place);

}  // namespace holdfast::core
