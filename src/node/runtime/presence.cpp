#include "node/runtime/presence.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "node/runtime/local_socket.h"

namespace holdfast::core {

Presence::Presence(const std::string& name) {
  const auto own_holders = [&] { return std::ranges::count(users_with_name(name), geteuid()); };
  if (own_holders() > 0) return;
  socket_ = listen_locally(name);
  if (socket_) return;
  const std::vector<uid_t> users = users_with_name(name);
  if (users.empty() || std::ranges::count(users, geteuid()) > 0) return;
  // Another user has the name, so this process takes it with a suffix that nobody can foresee.
  socket_ = listen_locally(name, fmt::format("{:x}", random_number()));
  if (own_holders() > 1) socket_.close();
}

bool PresenceWatch::exists() const { return tells_users_apart() && may_exist(); }

// The kernel's list also shows a holder whose name another user took first, or whose backlog
// another user has filled.
bool PresenceWatch::may_exist() const {
  if (pollfd end{.fd = link_.get()}; end.fd >= 0 && poll(&end, 1, 0) <= 0) return true;
  link_ = connect_locally(name_);
  return link_ || std::ranges::count(users_with_name(name_), geteuid()) > 0;
}

pid_t PresenceWatch::holder_that_shares(const std::string& directory) const {
  const pid_t holder = exists() ? process_at(link_) : 0;
  std::error_code error;
  const std::filesystem::path own = std::filesystem::canonical(directory, error);
  if (holder == 0 || error) return 0;
  return equivalent(own, fmt::format("/proc/{}/root{}", holder, own.native()), error) ? holder : 0;
}

}  // namespace holdfast::core
