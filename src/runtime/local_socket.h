#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "runtime/descriptor.h"
#include "runtime/handshake.h"

// Non-blocking Unix sockets in the abstract namespace, which leaves no file behind. A name has at
// most 100 bytes. The descriptors are empty on failure.
namespace holdfast::core {

// With a suffix, of which 7 bytes count, only users_with_name finds the socket.
Descriptor listen_locally(const std::string& name, const std::string& suffix = "");
// Any user can take a name, so this fails unless the listener has this user's ID.
Descriptor connect_locally(const std::string& name);
std::vector<uid_t> users_with_name(const std::string& name);  // One for each socket.
Descriptor accept_locally(const Descriptor& listener);
bool tells_users_apart();                    // Whether only this user has its ID.
pid_t process_at(const Descriptor& socket);  // The other end's, or 0 if this one cannot see it.

struct LocalMessage {
  Signature token{};
  Descriptor passed;
};
void send_locally(const Descriptor& socket, const Signature& token, const Descriptor& passed = {});
// Nothing if it may yet come.
std::optional<LocalMessage> receive_locally(const Descriptor& socket);

}  // namespace holdfast::core
