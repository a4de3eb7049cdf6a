#include "client/policy/caretaker.h"

#include <system_error>

#include "base/guard.h"
#include "client/recipes/upload_sweep.h"
#include "protocol/peer/peer.h"
#include "protocol/storage/table.h"

namespace holdfast::core {
namespace {

std::vector<UploadKey> upload_keys_led_by(const Peer& peer, Member self) {
  std::vector<UploadKey> found;
  const View& view = peer.view();
  // A restore may bring an array's chunks before its key, which would then seem to be erased.
  if (view.restoring()) return found;
  for (const RangeId range : view.ranges_of(self)) {
    const Table* table = peer.table(range);
    if (table == nullptr || view.primary(range) != self) continue;
    const auto version_of = [&](std::string_view key) {
      const std::optional<Row> row = table->find(key);
      return row ? row->version() : 0;
    };
    table->walk_upload_keys([&](const std::string& key) {
      found.push_back(
          {key, version_of(key), key.ends_with(kGuardSuffix) ? version_of(guarded_by(key)) : 0});
    });
  }
  return found;
}

}  // namespace

Caretaker::Caretaker(LocalRank& rank, std::unique_ptr<Client> client, Hurry hurry_from)
    : rank_(rank), client_(std::move(client)), hurry_from_(std::move(hurry_from)) {
  try {
    thread_ = Thread("holdfast-tidy", [this] { work(); });
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    // The rank works without it, and an array's next write frees its chunks too.
  }
}

Caretaker::~Caretaker() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  stopping_.notify_all();
}

void Caretaker::work() {
  UploadSweep sweep(*client_);
  CrewPtr crew;
  while (rest(UploadSweep::kPeriod)) {
    try {
      const Member self = rank_.self();
      std::vector<UploadKey> found;
      rank_.inspect([&](const Peer& peer) {
        found = upload_keys_led_by(peer, self);
        if (!crew || crew->epoch() != peer.view().epoch())
          crew = std::make_shared<Crew>(peer.view());
      });
      // Like a task's, its calls go on during close and wait out failovers, but only for one run.
      hurry_from_(std::chrono::steady_clock::now() + UploadSweep::kPeriod);
      if (crew) sweep.run(found, *crew);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the next run repeats it.
    }
  }
}

bool Caretaker::rest(Duration span) {
  std::unique_lock lock(mutex_);
  return !stopping_.wait_for(lock, span, [&] { return is_stopped_; });
}

}  // namespace holdfast::core
