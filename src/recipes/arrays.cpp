#include "recipes/arrays.h"

#include <fmt/format.h>

#include "recipes/upload_notes.h"
#include "recipes/uploads.h"

namespace holdfast::core {
namespace {

constexpr size_t kChunkWindow = 4;
constexpr uint32_t kMostReadTries = 32;

// For work after the outcome is decided, while the writer's note stands. What it leaves is freed by
// an UploadCollector.
void tidy(absl::FunctionRef<void()> work) {
  try {
    work();
  } catch (const CallFailed&) {  // NOLINT(bugprone-empty-catch)
  }
}

// Makes a write of each key, and frees the chunks of the arrays that this replaces. The lists of
// chunks are read beside the writes, so a key that never held a large array costs one round trip.
void overwrite(Client& client, std::span<const std::string> keys, Client::Make make,
               Client::Take take, bool gives_up_writers = false) {
  std::vector<size_t> with_chunks;
  bool has_written = false;
  try {
    client.run_all(
        2 * keys.size(), kSmallCallWindow,
        [&](size_t index) {
          if (index % 2 == 1) return make(index / 2);
          return Call{.op = Op::kGet, .key = Uploads(client, keys[index / 2]).key()};
        },
        [&](size_t index, Outcome&& outcome) {
          if (index % 2 == 0 && outcome.status == Status::kOk) with_chunks.push_back(index / 2);
          if (index % 2 == 0) return;
          has_written = true;
          take(index / 2, std::move(outcome));
        });
    for (const size_t index : with_chunks) {
      Uploads uploads(client, keys[index]);
      gives_up_writers ? uploads.abandon_all() : uploads.sweep();
    }
  } catch (const CallFailed& failed) {
    if (has_written) throw_after_write(failed);
    throw;
  }
}

size_t erase_with_chunks(Client& client, std::span<const std::string> keys, bool gives_up_writers) {
  size_t erased = 0;
  overwrite(
      client, keys,
      [&](size_t index) {
        return Call{Op::kErase, keys[index]};
      },
      [&](size_t, Outcome&& outcome) { erased += outcome.status == Status::kOk ? 1 : 0; },
      gives_up_writers);
  return erased;
}

// One call that puts an array in chunks.
class ChunkedPut {
 public:
  ChunkedPut(Client& client, const std::string& key, const ArrayShape& shape,
             std::string_view elements)
      : client_(client),
        key_(key),
        elements_(elements),
        head_{shape, 0, ArrayHead::kChunkBytes / shape.element_bytes() * shape.element_bytes()},
        uploads_(client, key),
        note_(client, key) {}

  Version run() {
    tidy([&] { uploads_.sweep(); });  // What a dead writer left may be the room that this needs.
    first_version_ = client_.get(key_).version;
    for (bool is_repeat = false;; is_repeat = true) {
      head_.upload = client_.random();
      commit_ = {};
      try {
        store_chunks(is_repeat);
        if (const std::optional<Version> version = commit()) return *version;
        // What is left of a void upload may be the room that the next needs.
        void_ && void_->upload == head_.upload ? uploads_.sweep() : give_up();
      } catch (CallFailed& failed) {
        if (commit_.status == Status::kOk || commit_.status == Status::kUnknown) {
          tidy([&] { uploads_.leave(head_.upload); });
          throw_after_write(failed);
        }
        bool may_fit = false;
        tidy([&] {
          give_up();
          may_fit = failed.outcome.status == Status::kFull && uploads_.claim_room();
        });
        if (may_fit && !is_repeat) continue;
        if (void_) throw_after_write(failed);
        // Whatever became of that write, the array has not changed.
        if (failed.outcome.status == Status::kUnknown) failed.outcome = {Status::kUnavailable};
        throw;
      }
    }
  }

 private:
  // A commit of this call that landed after its chunks had been freed. Others may have seen it, so
  // the put has taken effect, and the head stays until one with new chunks takes its place.
  struct VoidCommit {
    uint64_t upload = 0;
    Version version = 0;
  };

  void store_chunks(bool is_repeat) {
    uploads_.begin(head_.upload, head_.chunks(), is_repeat);
    client_.run_all(
        head_.chunks(), kChunkWindow,
        [&](size_t index) {
          note_.keep(head_.upload, head_.chunks());
          return Call{
              Op::kPut, chunk_key(key_, head_.upload, index),
              Value::copy_of(elements_.substr(index * head_.chunk_bytes, head_.chunk_bytes))};
        },
        [](size_t, Outcome&&) {});
  }

  // Returns nothing if another process has given the upload up.
  std::optional<Version> commit() {
    for (Version replaces = void_ ? void_->version : first_version_;;) {
      if (uploads_.seal(head_.upload, replaces)) {
        const Outcome outcome = client_.run({Op::kPutIf, key_, head_.with({}), replaces}, &commit_);
        if (outcome.status == Status::kOk) return conclude(replaces, outcome.version);
      }
      const Outcome current = client_.get(key_);
      if (void_ && current.version != void_->version) {
        tidy([&] {
          forget_void();
          give_up();
        });
        return void_->version;
      }
      if (is_later_array(current)) {
        tidy([&] { give_up(); });
        return current.version;
      }
      if (!uploads_.is_open(head_.upload)) return std::nullopt;
      replaces = current.version;
    }
  }

  std::optional<Version> conclude(Version replaces, Version version) {
    const std::optional<Uploads::Stage> stage =
        replaces == 0 ? uploads_.confirm(head_.upload) : Uploads::Stage::kCommitted;
    // A head that is gone was replaced by a later write, which a second commit would undo.
    if (stage != Uploads::Stage::kCommitted && client_.get(key_).version == version) {
      void_ = {head_.upload, version};
      return std::nullopt;
    }
    tidy([&] {
      forget_void();
      if (stage == Uploads::Stage::kVoid) uploads_.give_up(head_.upload, head_.chunks());
      uploads_.sweep();
      note_.remove();
    });
    return version;
  }

  // Another large array was put during this call, so this one may count as having come just before
  // it. Any other value may be from a conditional write, which must not have seen this one.
  bool is_later_array(const Outcome& current) {
    const uint64_t upload = ArrayHead::of(current.value).value_or(ArrayHead{}).upload;
    return current.version != first_version_ && upload != 0 &&
           uploads_.confirm(upload) == Uploads::Stage::kCommitted;
  }

  void give_up() {
    uploads_.give_up(head_.upload, head_.chunks());
    note_.remove();
  }

  // Call it once the key has left that head.
  void forget_void() {
    if (void_) uploads_.give_up(void_->upload, head_.chunks());
  }

  Client& client_;
  const std::string& key_;
  std::string_view elements_;
  ArrayHead head_;
  Uploads uploads_;
  NoteKeeper note_;
  Version first_version_ = 0;
  WriteFate commit_;
  std::optional<VoidCommit> void_;
};

// For a head whose upload has been given up. While its writer may store it again, this waits for as
// long as a plain call may take.
bool is_head_replaced(Client& client, const std::string& key, Version version,
                      const Uploads& uploads, uint64_t upload) {
  const Time deadline = client.now() + client.patience();
  for (uint32_t pauses = 0; client.get(key).version == version; ++pauses) {
    if (!uploads.may_be_stored_again(upload)) return false;
    if (client.now() >= deadline) {
      throw CallFailed(
          {Status::kUnavailable},
          fmt::format("the writer of the array {:?} was taken for dead, and has yet to "
                      "store it again; repeat the call, or if that writer has ended, "
                      "put or erase the array",
                      key));
    }
    client.sleep(doubled(milliseconds(1), pauses, kHeartbeatPeriod));
  }
  return true;
}

// Returns false if a chunk is gone. A read that `is_hurried` keeps the chunks until it has all, so
// that a slow transposition gives no writer the time to replace them.
bool read_chunks(Client& client, const std::string& key, const ArrayHead& head,
                 const Selection& selection, char* out, bool is_hurried) {
  std::vector<std::pair<uint64_t, Value>> kept;
  std::vector<uint64_t> needed;
  for (uint64_t index = 0; index < head.chunks(); ++index) {
    if (selection.needs(index * head.chunk_bytes, head.chunk_bytes)) needed.push_back(index);
  }
  bool is_whole = true;
  const auto ask = [&](size_t index) {
    return Call{Op::kGet, chunk_key(key, head.upload, needed[index])};
  };
  client.run_all(needed.size(), kChunkWindow, ask, [&](size_t index, Outcome&& chunk) {
    const uint64_t offset = needed[index] * head.chunk_bytes;
    is_whole &= chunk.value.size() == std::min(head.chunk_bytes, head.shape.bytes() - offset);
    if (is_whole && is_hurried)
      kept.emplace_back(offset, std::move(chunk.value));
    else if (is_whole)
      selection.copy(offset, chunk.value.bytes(), out);
  });
  if (!is_whole) return false;
  for (const auto& [offset, chunk] : kept) selection.copy(offset, chunk.bytes(), out);
  return true;
}

}  // namespace

Version put_array(Client& client, const std::string& key, const ArrayShape& shape,
                  const char* elements) {
  const std::string_view bytes(elements, shape.bytes());
  if (bytes.size() > ArrayHead::kMostInlineBytes)
    return ChunkedPut(client, key, shape, bytes).run();
  Version version = 0;
  overwrite(
      client, {&key, 1},
      [&](size_t) {
        return Call{Op::kPut, key, ArrayHead{shape}.with(bytes)};
      },
      [&](size_t, Outcome&& outcome) { version = outcome.version; });
  return version;
}

size_t erase_arrays(Client& client, std::span<const std::string> keys) {
  return erase_with_chunks(client, keys, /*gives_up_writers=*/false);
}

size_t erase_arrays_for_good(Client& client, std::span<const std::string> keys) {
  return erase_with_chunks(client, keys, /*gives_up_writers=*/true);
}

bool is_intact(Client& client, const std::string& key) {
  const std::optional<ArrayHead> head = ArrayHead::of(client.get(key).value);
  bool has_all = head.has_value();
  client.run_all(
      head && head->upload != 0 ? head->chunks() : 0, kChunkWindow,
      [&](size_t index) {
        return Call{Op::kGet, chunk_key(key, head->upload, index)};
      },
      [&](size_t, Outcome&& chunk) { has_all &= chunk.status == Status::kOk; });
  return has_all;
}

Outcome get_as_one_value(Client& client, const std::string& key) {
  while (true) {
    Outcome got = client.get(key);
    if (!ArrayHead::names_chunks(got.value.bytes())) return got;
    const auto fits = [&](const ArrayShape& shape) {
      return shape.bytes() + got.value.size() <= kMaxValueBytes;
    };
    ArrayHead head{ArrayHead::of(got.value).value().shape};
    if (!fits(head.shape)) return got;
    std::string elements;
    const auto place = [&](const ArrayShape& shape) -> char* {
      head.shape = shape;
      if (!fits(shape)) return nullptr;
      elements.resize(shape.bytes());
      return elements.data();
    };
    try {
      const Version version = get_array(client, key, {{}, {}, place});
      if (version == 0) return {Status::kNotFound};
      if (fits(head.shape)) return {.version = version, .value = head.with(elements)};
    } catch (const std::invalid_argument&) {
      if (client.get(key).version == got.version) throw;  // Or else a plain value has replaced it.
    }
  }
}

Version get_array(Client& client, const std::string& key, const ArrayRead& read) {
  Version broken = 0;
  for (uint32_t tries = 0;; ++tries) {
    const Outcome got = client.get(key);
    if (got.status != Status::kOk) return 0;
    if (got.version == broken) throw_missing(fmt::format("a chunk of the array {:?}", key));
    if (tries == kMostReadTries) {
      throw CallFailed({Status::kUnavailable},
                       fmt::format("the array {:?} was replaced {} times while it was being read; "
                                   "repeat the call, or give each of its states a key",
                                   key, tries));
    }
    const std::optional<ArrayHead> head = ArrayHead::of(got.value);
    if (!head) {
      throw std::invalid_argument(
          fmt::format("{:?} holds plain bytes, which have no shape; read them with get", key));
    }
    if (Uploads uploads(client, key);
        head->upload != 0 && uploads.confirm(head->upload) >= Uploads::Stage::kGivenUp) {
      if (!is_head_replaced(client, key, got.version, uploads, head->upload)) return 0;
      continue;
    }
    const Selection selection(head->shape, read.slices,
                              read.as_column_major.value_or(head->shape.is_column_major));
    char* out = read.place(selection.shape());
    if (out == nullptr) return got.version;
    if (head->upload == 0) {
      selection.copy(0, got.value.bytes().substr(0, head->shape.bytes()), out);
      return got.version;
    }
    if (read_chunks(client, key, *head, selection, out, tries > 1)) return got.version;
    broken = got.version;
  }
}

}  // namespace holdfast::core
