#include "recipes/uploads.h"

#include <algorithm>

#include "recipes/array_head.h"
#include "recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

constexpr std::string_view kUploadList = "uploads";

}  // namespace

Uploads::Uploads(Client& client, std::string array)
    : client_(client), array_(std::move(array)), record_(client, hidden_key(array_, kUploadList)) {}

std::optional<std::string_view> Uploads::array_of(std::string_view key) {
  for (const std::string_view suffix : {kUploadList, kHiddenMark}) {
    if (!key.ends_with(suffix)) return std::nullopt;
    key.remove_suffix(suffix.size());
  }
  return key;
}

void Uploads::begin(uint64_t upload, uint64_t chunks, bool is_repeat) {
  record_.update([&](List& list) {
    list.push_back({upload, chunks, is_repeat ? kRepeat : kFirstTry, client_.self()});
    return true;
  });
}

bool Uploads::seal(uint64_t upload, Version replaces) {
  return record_.update([&](List& list) {
    const auto own = std::ranges::find(list, upload, &Upload::id);
    if (own == list.end() || own->stage > Stage::kSealed) return false;
    own->stage = Stage::kSealed;
    own->replaces = replaces;
    return true;
  });
}

std::optional<Uploads::Stage> Uploads::confirm(uint64_t upload) {
  record_.read();
  record_.update([&](List& list) {
    const auto own = std::ranges::find(list, upload, &Upload::id);
    if (own == list.end() || own->stage != Stage::kSealed || client_.is_snapshot()) return false;
    own->stage = Stage::kCommitted;
    return true;
  });
  const auto own = std::ranges::find(*record_, upload, &Upload::id);
  return own != record_->end() ? std::optional(own->stage) : std::nullopt;
}

// The writer erases its chunks even if another has, as it may have put more since.
void Uploads::give_up(uint64_t upload, uint64_t chunks) {
  record_.read();
  record_.update([&](List& list) {
    const auto own = std::ranges::find(list, upload, &Upload::id);
    return own != list.end() && std::exchange(own->stage, Stage::kGivenUp) != Stage::kGivenUp;
  });
  erase_chunks(upload, chunks);
  remove(upload);
}

void Uploads::leave(uint64_t upload) { mark(upload, kSilent); }

bool Uploads::claim_room() {
  record_.read();
  if (!mark(kAll, kOvertaken)) return false;
  sweep();
  return true;
}

// Returns whether any upload has changed.
bool Uploads::mark(uint64_t upload, Version marks) {
  return record_.update([&](List& list) {
    bool has_changed = false;
    for (Upload& listed : list) {
      if ((upload == kAll || upload == listed.id) && listed.is_first_commit())
        has_changed |= listed.mark(marks);
    }
    return has_changed;
  });
}

void Uploads::abandon(uint64_t upload, uint64_t chunks) {
  record_.read();
  // Its writer may have put more chunks after another process freed it.
  if (!keeps(upload)) erase_chunks(upload, chunks);
  sweep(upload);
}

void Uploads::abandon_first_try(uint64_t upload, uint64_t chunks) {
  const List& list = record_.read();
  const auto own = std::ranges::find(list, upload, &Upload::id);
  if (own == list.end()) return abandon(upload, chunks);
  if (own->replaces == kFirstTry) return sweep(upload);
  mark(upload, kOvertaken);
  sweep();
}

void Uploads::sweep(std::optional<uint64_t> abandoned) {
  record_.read();
  List judged;
  record_.update([&](List& list) {
    const bool must_write = judge(list, abandoned);
    judged = list;
    return must_write;
  });
  for (const Upload& upload : judged) {
    if (upload.stage < Stage::kGivenUp) continue;
    erase_chunks(upload.id, upload.chunks);
    if (upload.stage == Stage::kVoid) {
      // It stays listed for as long as its writer could commit it, or look for its head.
      if (!client_.crew()->is_gone(upload.owner)) continue;
      erase_head(upload.id);
    }
    remove(upload.id);
  }
}

// The array is read after the list, so no listed upload was sealed at a later version than this.
bool Uploads::judge(List& list, std::optional<uint64_t> abandoned) {
  if (list.empty()) return false;
  const Outcome current = client_.get(array_);
  const uint64_t in_use = ArrayHead::of(current.value).value_or(ArrayHead{}).upload;
  bool has_changed = false;
  for (Upload& upload : list) {
    if (upload.stage >= Stage::kGivenUp) continue;
    if (upload.id != in_use && upload.is_first_commit()) {
      has_changed |= judge_first_commit(upload, current.version, abandoned);
      continue;
    }
    if (!abandoned && upload.stage != Stage::kCommitted) continue;  // Its writer may be at work.
    const Stage stage = upload.id == in_use ? Stage::kCommitted
                                            : stage_of(upload, current.version,
                                                       upload.stage != Stage::kCommitted &&
                                                           has_stopped(upload, abandoned));
    // No head can name a committed upload again, so it goes unmarked. A range that stores no values
    // would refuse the mark.
    has_changed |= upload.stage != stage && upload.stage != Stage::kCommitted;
    upload.stage = stage;
  }
  return has_changed;
}

// For an upload that was sealed on an absent key, which does not name it. Returns whether it has
// changed.
bool Uploads::judge_first_commit(Upload& upload, Version current,
                                 std::optional<uint64_t> abandoned) {
  const bool has_changed =
      upload.mark((has_stopped(upload, abandoned) ? kSilent : 0) | (current != 0 ? kOvertaken : 0));
  if (abandoned == kAll || upload.replaces == kBothMarks || client_.crew()->is_gone(upload.owner)) {
    upload.stage = Stage::kVoid;
    return true;
  }
  return has_changed;
}

bool Uploads::has_stopped(const Upload& upload, std::optional<uint64_t> abandoned) {
  return abandoned && (*abandoned == upload.id || *abandoned == kAll ||
                       client_.crew()->has_stopped(upload.owner));
}

// For any other upload that the key does not name.
Uploads::Stage Uploads::stage_of(const Upload& upload, Version current, bool has_stopped) {
  if (upload.stage == Stage::kCommitted) return Stage::kGivenUp;
  if (upload.stage == Stage::kWriting) return has_stopped ? Stage::kGivenUp : upload.stage;
  return upload.replaces != current ? Stage::kGivenUp : upload.stage;
}

void Uploads::erase_head(uint64_t upload) {
  const Outcome current = client_.get(array_);
  if (ArrayHead::of(current.value).value_or(ArrayHead{}).upload != upload) return;
  client_.run({Op::kEraseIf, array_, {}, current.version});
}

void Uploads::erase_chunks(uint64_t upload, uint64_t chunks) {
  client_.erase_all(chunks, [&](size_t index) { return chunk_key(array_, upload, index); });
}

void Uploads::remove(uint64_t upload) {
  while (keeps(upload)) {
    List rest = *record_;
    std::erase_if(rest, [&](const Upload& other) { return other.id == upload; });
    if (!(rest.empty() ? record_.erase() : record_.replace(std::move(rest)))) record_.read();
  }
}

bool Uploads::is_open(uint64_t upload) const {
  const auto own = std::ranges::find(*record_, upload, &Upload::id);
  return own != record_->end() && own->stage <= Stage::kSealed;
}

bool Uploads::may_be_stored_again(uint64_t upload) const {
  const auto own = std::ranges::find(*record_, upload, &Upload::id);
  return own != record_->end() && own->stage == Stage::kVoid && !client_.is_snapshot() &&
         !client_.crew()->is_gone(own->owner);
}

bool Uploads::keeps(uint64_t upload) const {
  return std::ranges::count(*record_, upload, &Upload::id) > 0;
}

bool ArrayRemains::take(std::string_view key) {
  const size_t mark = key.rfind(kHiddenMark);
  if (mark == std::string_view::npos) return false;
  const std::string array(key.substr(0, mark));
  const std::string_view rest = key.substr(mark + kHiddenMark.size());
  if (rest == kUploadList) {
    chunks_.try_emplace(array);
    return true;
  }
  const std::optional<ChunkName> chunk = ChunkName::of(rest);
  if (!chunk) return false;
  uint64_t& count = chunks_[array][chunk->upload];
  count = std::max(count, chunk->index + 1);
  return true;
}

void ArrayRemains::free(Client& client) const {
  for (const auto& [array, counts] : chunks_) {
    Uploads uploads(client, array);
    if (counts.empty()) uploads.sweep();
    for (const auto& [upload, chunks] : counts) uploads.abandon_first_try(upload, chunks);
  }
}

}  // namespace holdfast::core
