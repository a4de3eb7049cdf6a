#include "recipes/arrays.h"

#include <fmt/format.h>

#include "base/guard.h"
#include "recipes/uploads.h"

namespace holdfast::core {
namespace {

constexpr size_t kChunkWindow = 4;
constexpr uint32_t kMostReadTries = 32;
constexpr Duration kUploadRenewal = std::chrono::seconds(1);

// For work that does not decide the outcome. What it leaves is freed by an UploadSweep.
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
          return Call{.op = Op::kGet, .key = guard_of(keys[index / 2])};
        },
        [&](size_t index, Outcome&& outcome) {
          if (index % 2 == 0 && outcome.status == Status::kOk) with_chunks.push_back(index / 2);
          if (index % 2 == 0) return;
          has_written = true;
          take(index / 2, std::move(outcome));
        });
    for (const size_t index : with_chunks) {
      Uploads uploads(client, keys[index]);
      uploads.sweep(
          [&](const Upload& open) { return gives_up_writers || uploads.seems_stopped(open); });
    }
  } catch (const CallFailed& failed) {
    if (has_written) throw_after_write(failed);
    throw;
  }
}

Version overwrite_one(Client& client, const Call& write) {
  Version version = 0;
  overwrite(
      client, {&write.key, 1}, [&](size_t) { return write; },
      [&](size_t, Outcome&& outcome) { version = outcome.version; });
  return version;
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
        uploads_(client, key) {}

  Version run() {
    tidy([&] { uploads_.sweep(); });  // What a dead writer left may be the room that this needs.
    for (bool is_first_try = true;; is_first_try = false) {
      if (const std::optional<Version> version = upload(is_first_try)) return *version;
    }
  }

 private:
  struct ClosedByAnother : std::exception {};

  // Returns nothing if another process has closed the upload.
  std::optional<Version> upload(bool is_first_try) {
    head_.upload = client_.random();
    std::optional<Version> version;
    WriteFate commit;
    try {
      uploads_.begin(head_.upload, head_.chunks(), is_first_try);
      if (store_chunks()) version = uploads_.commit(head_, commit);
    } catch (CallFailed& failed) {
      end_upload();
      // Only the commit changes the array, whatever became of another write.
      if (failed.outcome.status == Status::kUnknown && commit.status != Status::kUnknown) {
        failed.outcome = {Status::kUnavailable};
      }
      throw;
    }
    end_upload();
    return version;
  }

  // Returns false as soon as it finds the upload closed.
  bool store_chunks() {
    Time renewed = client_.now();
    const auto put_chunk = [&](size_t index) {
      if (client_.now() - renewed >= kUploadRenewal) {
        if (!uploads_.renew(head_.upload)) throw ClosedByAnother();
        renewed = client_.now();
      }
      return Call{Op::kPut, chunk_key(key_, head_.upload, index),
                  Value::copy_of(elements_.substr(index * head_.chunk_bytes, head_.chunk_bytes))};
    };
    try {
      client_.run_all(head_.chunks(), kChunkWindow, put_chunk, [](size_t, Outcome&&) {});
      return true;
    } catch (const ClosedByAnother&) {
      return false;
    }
  }

  void end_upload() {
    tidy([&] { uploads_.end(head_.upload, head_.chunks()); });
  }

  Client& client_;
  const std::string& key_;
  std::string_view elements_;
  ArrayHead head_;
  Uploads uploads_;
};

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
  return overwrite_one(client, {Op::kPut, key, ArrayHead{shape}.with(bytes)});
}

Version erase_array(Client& client, const std::string& key) {
  return overwrite_one(client, {Op::kErase, key});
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
    if (head->upload != 0 && Uploads(client, key).is_void(head->upload)) return 0;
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
