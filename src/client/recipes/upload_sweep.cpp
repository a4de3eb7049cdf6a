#include "client/recipes/upload_sweep.h"

#include <algorithm>

#include "base/upload_keys.h"

namespace holdfast::core {
namespace {

// Nothing unless the key is a chunk or a list of uploads.
std::optional<std::string> array_behind(std::string_view key) {
  if (key.ends_with(kGuardSuffix)) return std::string(guarded_by(key));
  if (ChunkName::of(key)) return std::string(key.substr(0, key.rfind(kChunkMark)));
  return std::nullopt;
}

}  // namespace

void UploadSweep::run(const std::vector<UploadKey>& found, const Crew& crew) {
  std::map<std::string, std::set<UploadKey>> arrays;
  for (const UploadKey& each : found) {
    if (const auto array = array_behind(each.key)) arrays[*array].insert(each);
  }
  std::erase_if(known_, [&](const auto& known) { return !arrays.contains(known.first); });
  // A reset may have taken the list that was to free a checked chunk.
  if (std::exchange(losses_, crew.losses()) != crew.losses()) known_.clear();
  for (const auto& [array, keys] : arrays) {
    try {
      sweep(array, keys, crew);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the next run repeats it.
    }
  }
}

// One check is enough for a chunk: if it is not garbage yet, its upload is listed, and stays so
// until somebody has erased all its chunks.
void UploadSweep::sweep(const std::string& array, const std::set<UploadKey>& keys,
                        const Crew& crew) {
  Known& known = known_[array];
  Uploads uploads(client_, array);
  std::vector<ChunkName> chunks;
  bool is_list_due = false;
  for (const UploadKey& each : keys) {
    const bool is_new = !known.checked.contains(each);
    const std::optional<ChunkName> chunk = ChunkName::of(each.key);
    if (chunk && is_new) chunks.push_back(*chunk);
    if (!chunk) is_list_due = is_new || !known.open.empty();
  }
  Sightings open;
  if (is_list_due) {
    uploads.sweep([&](const Upload& upload) {
      const auto before = known.open.find(upload.id);
      const bool stands = before != known.open.end() && before->second.renewals == upload.renewals;
      open[upload.id] = stands ? before->second : Sighting{upload.renewals, client_.now()};
      return client_.now() - open[upload.id].since >= patience_with(upload.owner, crew);
    });
  }
  known.open = std::move(open);
  uploads.sweep_chunks(std::move(chunks));
  known.checked = keys;
}

// A rank that is only suspended may still be writing, and then renews its upload.
Duration UploadSweep::patience_with(const Owner& writer, const Crew& crew) const {
  if (crew.is_gone(writer)) return {};
  return crew.has_stopped(writer) ? std::min(patience_, kPeriod) : patience_;
}

bool ArrayRemains::take(std::string_view key) {
  const std::optional<std::string> array = array_behind(key);
  if (!array) return false;
  std::vector<ChunkName>& chunks = chunks_[*array];
  if (const std::optional<ChunkName> chunk = ChunkName::of(key)) chunks.push_back(*chunk);
  return true;
}

void ArrayRemains::free(Client& client) const {
  for (const auto& found : chunks_) {
    Uploads uploads(client, found.first);
    uploads.sweep([&](const Upload& open) {
      const bool was_found = std::ranges::count(found.second, open.id, &ChunkName::upload) > 0;
      return (was_found && open.is_first_try()) || uploads.seems_stopped(open);
    });
    uploads.sweep_chunks(found.second);
  }
}

}  // namespace holdfast::core
