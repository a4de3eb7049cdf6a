#include "client/recipes/uploads.h"

#include <algorithm>

#include "base/guard.h"
#include "wire/guarded_put.h"

namespace holdfast::core {

Uploads::Uploads(Client& client, std::string array)
    : client_(client), array_(std::move(array)), record_(client, guard_of(array_)) {}

void Uploads::begin(uint64_t upload, uint64_t chunks, bool is_first_try) {
  record_.update([&](List& list) {
    list.push_back({.id = upload,
                    .chunks = chunks,
                    .owner = client_.self(),
                    .stage = is_first_try ? Upload::Stage::kFirstTry : Upload::Stage::kLaterTry});
    return true;
  });
}

bool Uploads::renew(uint64_t upload) {
  return record_.update([&](List& list) {
    if (!is_open(upload)) return false;
    ++std::ranges::find(list, upload, &Upload::id)->renewals;
    return true;
  });
}

std::optional<Version> Uploads::commit(const ArrayHead& head, WriteFate& fate,
                                       std::optional<Version> expected) {
  for (; is_open(head.upload); record_.read()) {
    const Outcome outcome =
        client_.run(guarded_put(array_, head.with({}), record_.version(), expected), &fate);
    if (outcome.status == Status::kOk) return outcome.version;
    if (expected && outcome.version != *expected) throw CallFailed(outcome);
  }
  return std::nullopt;
}

void Uploads::end(uint64_t upload, uint64_t chunks) {
  bool was_open = false;
  sweep([&](const Upload& open) {
    was_open |= open.id == upload;
    return open.id == upload || seems_stopped(open);
  });
  if (was_open) return;
  // Whoever closed it may have erased the chunks before the last ones arrived.
  std::vector<ChunkName> own;
  own.reserve(chunks);
  for (uint64_t index = 0; index < chunks; ++index) own.push_back({upload, index});
  sweep_chunks(std::move(own));
}

void Uploads::close(Closes closes) {
  record_.update([&](List& list) {
    bool has_changed = false;
    for (Upload& upload : list) {
      if (!upload.is_open() || !closes(upload)) continue;
      upload.stage = Upload::Stage::kClosed;
      has_changed = true;
    }
    return has_changed;
  });
}

void Uploads::sweep(Closes closes) {
  if (record_.read().empty()) return;
  close(closes);
  const List listed = *record_;
  const Outcome head = client_.get(array_);
  const uint64_t named = ArrayHead::upload_in(head.value.bytes());
  for (const Upload& upload : listed) {
    if (upload.is_open()) continue;
    if (upload.id == named) {
      if (!upload.is_void()) continue;
      client_.run({Op::kEraseIf, array_, {}, head.version});
    }
    client_.erase_all(upload.chunks,
                      [&](size_t index) { return chunk_key(array_, upload.id, index); });
    remove(upload.id);
  }
  // Its writer may have died after the commit, and the next write must be able to free it.
  close([&](const Upload& open) { return open.id == named; });
}

void Uploads::sweep() {
  sweep([&](const Upload& open) { return seems_stopped(open); });
}

bool Uploads::seems_stopped(const Upload& upload) {
  const CrewPtr crew = client_.crew();
  return upload.is_first_try() ? crew->has_stopped(upload.owner) : crew->is_gone(upload.owner);
}

// A chunk is put after its upload is listed, so an upload that is not listed now has been closed.
void Uploads::sweep_chunks(std::vector<ChunkName> chunks) {
  if (chunks.empty()) return;
  record_.read();
  std::erase_if(chunks, [&](const ChunkName& chunk) { return is_open(chunk.upload); });
  if (chunks.empty()) return;
  const uint64_t named = ArrayHead::upload_in(client_.get(array_).value.bytes());
  std::erase_if(chunks, [&](const ChunkName& chunk) { return chunk.upload == named; });
  client_.erase_all(chunks.size(), [&](size_t index) {
    return chunk_key(array_, chunks[index].upload, chunks[index].index);
  });
}

bool Uploads::is_void(uint64_t upload) {
  record_.read();
  const Upload* listed = find(upload);
  return listed != nullptr && listed->is_void();
}

const Upload* Uploads::find(uint64_t upload) const {
  const auto found = std::ranges::find(*record_, upload, &Upload::id);
  return found != record_->end() ? &*found : nullptr;
}

bool Uploads::is_open(uint64_t upload) const {
  const Upload* listed = find(upload);
  return listed != nullptr && listed->is_open();
}

void Uploads::remove(uint64_t upload) {
  while (find(upload) != nullptr) {
    List rest = *record_;
    std::erase_if(rest, [&](const Upload& other) { return other.id == upload; });
    if (!(rest.empty() ? record_.erase() : record_.replace(std::move(rest)))) record_.read();
  }
}

}  // namespace holdfast::core
