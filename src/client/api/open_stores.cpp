#include "client/api/open_stores.h"

#include <pthread.h>

#include <mutex>

#include "client/api/process_exit.h"
#include "client/api/session.h"
#include "client/config/launcher.h"
#include "node/directory/directory.h"
#include "node/directory/launcher_marks.h"
#include "node/guest/attach.h"
#include "node/runtime/presence.h"

namespace holdfast::core {
namespace {

// Not the list of ranks to hand over at exit. That has no lock, so it can never drop an entry, and
// would grow with every attach.
struct OpenedSessions {
  std::mutex mutex;
  std::vector<std::weak_ptr<Session>> sessions;
};

// Never destroyed, as an exit handler may attach. A forked child finds it whole and unlocked.
OpenedSessions& opened_sessions() {
  static auto* const all = new OpenedSessions;
  constexpr auto kUnlock = [] { all->mutex.unlock(); };
  [[maybe_unused]] static const int watches_forks =
      pthread_atfork([] { all->mutex.lock(); }, kUnlock, kUnlock);
  return *all;
}

// A guest may outlast its job, and a forked child hears of no close.
bool is_in_use(const Session& session) {
  if (session.closing()) return false;
  if (!session.forked() && session.local() != nullptr) return true;
  const std::string& dir = session.place().dir;
  if (session.forked() && !is_jobs_directory(dir, process_environment)) return false;
  try {
    const std::optional<JobRecord> job = Directory(dir).read_job();
    return job && !job->finished;
  } catch (const std::exception&) {
    return true;
  }
}

// A guest that has changed HOLDFAST_DIR opens a private store there if its job lives, and the next
// job if that was killed. In doubt neither is assumed, so the two may not share a series.
std::optional<OpenStore> attached_store(OpenStore place) {
  if (!place.is_jobs || is_jobs_directory(place.dir, process_environment) ||
      job_answers(place.dir)) {
    return place;
  }
  const bool may_resume = PresenceWatch(LauncherMarks(place.dir).respawner_name()).may_exist();
  if (!may_resume && has_job_died_here(place.dir)) return std::nullopt;
  place.is_jobs = false;
  return place;
}

}  // namespace

void note_opened(const std::shared_ptr<Session>& session) {
  auto& [mutex, sessions] = opened_sessions();
  const std::scoped_lock lock(mutex);
  std::erase_if(sessions, [](const std::weak_ptr<Session>& old) { return old.expired(); });
  sessions.emplace_back(session);
}

std::vector<std::shared_ptr<Session>> noted_sessions() {
  std::vector<std::shared_ptr<Session>> sessions;
  auto& [mutex, all] = opened_sessions();
  const std::scoped_lock lock(mutex);
  sessions.reserve(all.size());  // No session may lose its last owner under the lock.
  for (const std::weak_ptr<Session>& each : all) {
    if (auto session = each.lock()) sessions.push_back(std::move(session));
  }
  return sessions;
}

// From the last, as entries only ever move towards the first.
void visit_noted_sessions(absl::FunctionRef<void(Session&)> visit) {
  auto& [mutex, all] = opened_sessions();
  for (size_t left = SIZE_MAX;;) {
    std::unique_lock lock = lock_unless_stuck(mutex);
    left = lock ? std::min(left, all.size()) : 0;
    if (left == 0) return;
    const std::shared_ptr<Session> session = all[--left].lock();
    lock.unlock();
    if (session) visit(*session);
  }
}

std::vector<OpenStore> open_stores() {
  std::vector<OpenStore> stores;
  for (const std::shared_ptr<Session>& open : noted_sessions()) {
    if (!is_in_use(*open)) continue;
    const std::optional<OpenStore> store =
        open->forked() || open->local() != nullptr ? open->place() : attached_store(open->place());
    if (store) stores.push_back(*store);
  }
  return stores;
}

}  // namespace holdfast::core
