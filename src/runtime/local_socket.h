#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "runtime/descriptor.h"

// Non-blocking Unix sockets in the abstract namespace, which leaves no file behind. A name has at
// most 100 bytes. The descriptors are empty on failure.
namespace holdfast::core {

Descriptor listen_locally(const std::string& name);
// Any user can take a name, so this fails unless the listener is a process of the same user.
Descriptor connect_locally(const std::string& name);
Descriptor accept_locally(const Descriptor& listener);
bool is_of_own_user(const Descriptor& socket);
pid_t process_at(const Descriptor& socket);  // The other end's, or 0 if this one cannot see it.

void send_descriptor(const Descriptor& socket, const Descriptor& passed);
// Nothing if it may yet come.
std::optional<Descriptor> receive_descriptor(const Descriptor& socket);

}  // namespace holdfast::core
