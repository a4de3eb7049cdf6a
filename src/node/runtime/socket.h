#pragma once

#include "base/errors.h"
#include "node/runtime/address.h"
#include "node/runtime/descriptor.h"
#include "protocol/flow/sent_packets.h"

// TCP sockets. All are non-blocking, closed on exec, and give up on a path that has gone silent.
namespace holdfast::core {

// Listens at `ip`, or everywhere if it is empty. `seed` picks the first port to try in the range.
// Throws StartError.
Descriptor listen_socket(const Address& ip, PortRange ports, uint32_t seed);

// Begins to connect, from `source` if that has an IP. Empty on failure, with errno set.
Descriptor dial_socket(const Address& target, const Address& source);

// Empty on failure, with errno set.
Descriptor accept_socket(const Descriptor& listener);

// Has TCP hold back acknowledgements for an answer to carry, until one has waited in vain.
void delay_acks(const Descriptor& socket);
void acknowledge_now(const Descriptor& socket);

// Whether TCP has resent the same data in vain, and now waits longer each time.
bool is_backing_off(const Descriptor& socket);
bool has_unacknowledged_data(const Descriptor& socket);
SentPackets sent_packets(const Descriptor& socket);
uint64_t unacknowledged_bytes(const Descriptor& socket);  // Sent or not.

// As the kernel has measured it. 0 if both ends have one IP, or it does not say.
Duration remote_round_trip(const Descriptor& socket);

// Whether `address` is one of this machine's, and nothing listens there. It asks the kernel and
// sends nothing, so no firewall can forge the answer.
bool is_vacant_here(const Address& address);

Address local_address(const Descriptor& socket);
// It has no IP unless the socket is connected.
Address remote_address(const Descriptor& socket);

// The IP from which this host would reach `target`, if it has a route. Nothing is sent.
Address route_source(const Address& target);
// Has the kernel break an idle connection within seconds if the other host falls silent.
void watch_idle_peer(const Descriptor& socket, bool watches);
// Has the kernel resend unacknowledged data for this long, even once the socket is closed.
void keep_sending_for(const Descriptor& socket, Duration time);
void reset_on_close(const Descriptor& socket);
// Leaves a backlog in the process, where urgent messages can pass it.
void keep_little_unsent(const Descriptor& socket);

}  // namespace holdfast::core
