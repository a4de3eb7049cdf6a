#include "recipes/uploads.h"

#include <algorithm>

#include "recipes/array_head.h"
#include "recipes/hidden_keys.h"

namespace holdfast::core {

Uploads::Uploads(Client& client, std::string array)
    : client_(client), array_(std::move(array)), record_(client, hidden_key(array_, "uploads")) {}

void Uploads::begin(uint64_t upload, uint64_t chunks, Version replaces) {
  record_.update([&](List& list) {
    list.push_back({upload, chunks, replaces, client_.self()});
    return true;
  });
}

bool Uploads::seal(uint64_t upload) {
  return record_.update([&](List& list) {
    const auto own = std::ranges::find(list, upload, &Upload::id);
    if (own == list.end() || own->stage != Stage::kWriting) return false;
    own->stage = Stage::kSealed;
    return true;
  });
}

// The writer erases its chunks even if another has, as it may have put more since.
void Uploads::give_up(uint64_t upload, uint64_t chunks) {
  record_.update([&](List& list) {
    std::erase_if(list, [&](const Upload& other) { return other.id == upload; });
    list.push_back({.id = upload, .chunks = chunks, .stage = Stage::kGivenUp});
    return true;
  });
  free(upload, chunks);
}

void Uploads::abandon(uint64_t upload, uint64_t chunks) {
  record_.read();
  record_.update([&](List& list) {
    const auto own = std::ranges::find(list, upload, &Upload::id);
    if (own == list.end() || own->stage != Stage::kWriting) return false;
    own->stage = Stage::kGivenUp;
    return true;
  });
  // Its writer may have put more chunks after another process freed it.
  if (!keeps(upload)) free(upload, chunks);
  sweep();
}

void Uploads::sweep() {
  record_.read();
  record_.update([&](List& list) { return judge(list); });
  const List judged = *record_;
  for (const Upload& upload : judged) {
    if (upload.stage == Stage::kGivenUp) free(upload.id, upload.chunks);
  }
}

// The array is read after the list, so no listed upload began at a later version than this one.
bool Uploads::judge(List& list) {
  if (list.empty()) return false;
  const Outcome current = client_.get(array_);
  const uint64_t in_use = ArrayHead::of(current.value).value_or(ArrayHead{}).upload;
  bool has_changed = false;
  for (Upload& upload : list) {
    if (upload.stage == Stage::kGivenUp) continue;
    const bool is_useless =
        upload.stage == Stage::kCommitted || upload.replaces != current.version ||
        (upload.stage == Stage::kWriting && client_.crew()->has_stopped(upload.owner));
    Stage stage = is_useless ? Stage::kGivenUp : upload.stage;
    if (upload.id == in_use) stage = Stage::kCommitted;
    has_changed |= std::exchange(upload.stage, stage) != stage;
  }
  return has_changed;
}

void Uploads::free(uint64_t upload, uint64_t chunks) {
  client_.erase_all(chunks, [&](size_t index) { return chunk_key(array_, upload, index); });
  record_.update([&](List& list) {
    return std::erase_if(list, [&](const Upload& other) { return other.id == upload; }) > 0;
  });
  if (record_->empty() && record_.version() != 0) std::ignore = record_.erase();
}

bool Uploads::keeps(uint64_t upload) const {
  return std::ranges::count(*record_, upload, &Upload::id) > 0;
}

}  // namespace holdfast::core
