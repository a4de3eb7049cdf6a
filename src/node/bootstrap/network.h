#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "node/runtime/address.h"
#include "wire/start_messages.h"

// Which network a job uses, and a rank's address on it.
namespace holdfast::core {

// How a host with the interfaces `own` gets onto the network of `peer`, an interface of another
// rank. `fixed` is the address from HOLDFAST_ADDRESS, and `routed` the one from which the kernel
// would reach `peer`. Either may have no IP.
Attachment attachment_to(const Interface& peer, std::span<const Interface> own,
                         const Address& fixed, const Address& routed);

// One of rank 0's networks, as the job would use it.
struct Network {
  Interface leader;                // Rank 0's.
  std::vector<Address> addresses;  // By rank.
  std::optional<Rank> routed;      // A rank that is on it only as Attachment::Kind::kRouted.
  std::string fault;               // Why the job cannot use it.
};

// The order in which to try the networks that have no fault. They keep rank 0's order, but those
// that every rank is directly on come first, and a fast fabric that some ranks lack comes last.
std::vector<Network*> trial_order(std::vector<Network>& networks);

// Says why each was passed over, to follow the word "not".
std::string describe_faults(std::span<const Network> networks);

}  // namespace holdfast::core
