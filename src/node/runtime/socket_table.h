#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "node/runtime/descriptor.h"

// What the kernel knows of its listening sockets. Nothing is sent to them, so neither a firewall
// nor another user can forge an answer.
namespace holdfast::core {

// Names this thread's network namespace in this boot of the machine. 0 if that cannot be read.
uint64_t network_stack();

ListenerId id_of_listener(const Descriptor& socket);

// Whether `listener`, which was at `address`, is known to be closed. Only its own network stack can
// know that: another machine may have the same address.
bool has_closed(ListenerId listener, const Address& address);

// One for each Unix socket that listens, or may be about to, at a path that starts so. Before Linux
// 5.3 all but those of this user's visible processes get an ID that no user has.
std::vector<uid_t> owners_of_local_listeners(std::string_view path_start);

}  // namespace holdfast::core
