#include "api/open_stores.h"

#include <mutex>

#include "api/process_exit.h"
#include "api/session.h"

namespace holdfast::core {
namespace {

struct AttachedSessions {
  std::mutex mutex;
  std::vector<std::weak_ptr<Session>> guests;
};

// Never destroyed, as an exit handler may attach.
AttachedSessions& attached_sessions() {
  static auto* const all = new AttachedSessions;
  return *all;
}

}  // namespace

void note_attached(const std::shared_ptr<Session>& guest) {
  auto& [mutex, guests] = attached_sessions();
  const std::scoped_lock lock(mutex);
  std::erase_if(guests, [](const std::weak_ptr<Session>& old) { return old.expired(); });
  guests.emplace_back(guest);
}

std::vector<OpenStore> open_stores() {
  std::vector<OpenStore> stores;
  const auto add = [&](const Session& session) {
    if (!session.closing()) stores.push_back(session.place());
  };
  for_each_session(add);
  auto& [mutex, guests] = attached_sessions();
  const std::scoped_lock lock(mutex);
  for (const std::weak_ptr<Session>& each : guests) {
    if (const auto guest = each.lock(); guest && !guest->forked()) add(*guest);
  }
  return stores;
}

}  // namespace holdfast::core
