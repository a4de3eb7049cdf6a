#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "node/runtime/exposed_socket.h"
#include "node/runtime/handshake.h"

// Non-blocking Unix sockets in the abstract namespace, which leaves no file behind. A name has at
// most 100 bytes. The descriptors are empty on failure.
namespace holdfast::core {

// With a suffix, of which 7 bytes count, only users_with_name finds the socket.
ExposedSocket listen_locally(const std::string& name, const std::string& suffix = "");
// Any user can take a name, so this fails unless the listener has this user's ID.
ExposedSocket connect_locally(const std::string& name);
std::vector<uid_t> users_with_name(const std::string& name);  // One for each socket.
bool tells_users_apart();                                     // Whether only this user has its ID.
bool is_own_user_at(const Descriptor& socket);
pid_t process_at(const Descriptor& socket);  // The other end's, or 0 if this one cannot see it.

// A name that is only held. Nothing can be sent to it, and nobody can hide it.
ExposedSocket mark_locally(const std::string& name);
bool is_marked_locally(const std::string& name);  // By any user.

struct LocalMessage {
  bool has_token = false;
  Descriptor passed;
};
void send_locally(const Descriptor& socket, const Signature& token, const Descriptor& passed = {});
// Nothing if it may yet come. A message with another token stays unread, with all that it passes.
std::optional<LocalMessage> receive_locally(const Descriptor& socket, const Signature& token);

}  // namespace holdfast::core
