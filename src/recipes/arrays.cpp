#include "recipes/arrays.h"

#include <fmt/format.h>

#include "recipes/upload_notes.h"
#include "recipes/uploads.h"

namespace holdfast::core {
namespace {

constexpr size_t kChunkWindow = 4;

// For work after the outcome is decided. What it leaves is freed by an UploadCollector, or by the
// key's next write.
void tidy(absl::FunctionRef<void()> work) {
  try {
    work();
  } catch (const CallFailed&) {  // NOLINT(bugprone-empty-catch)
  }
}

// Makes a write of each key, and frees the chunks of the arrays that this replaces. The lists of
// chunks are read beside the writes, so a key that never held a large array costs one round trip.
void overwrite(Client& client, std::span<const std::string> keys, Client::Make make,
               Client::Take take) {
  std::vector<size_t> with_chunks;
  size_t written = 0;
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
          ++written;
          take(index / 2, std::move(outcome));
        });
  } catch (const CallFailed&) {
    if (written < keys.size()) throw;
  }
  for (const size_t index : with_chunks) tidy([&] { Uploads(client, keys[index]).sweep(); });
}

// Returns false if the upload was given up by a process that took this one for dead.
bool upload(Client& client, Uploads& uploads, NoteKeeper& note, const std::string& key,
            const ArrayHead& head, std::string_view elements, Version replaces) {
  const auto give_up = [&] {
    tidy([&] {
      uploads.give_up(head.upload, head.chunks());
      note.remove();
    });
  };
  try {
    uploads.begin(head.upload, head.chunks(), replaces);
    client.run_all(
        head.chunks(), kChunkWindow,
        [&](size_t index) {
          note.keep(head.upload, head.chunks());
          return Call{Op::kPut, chunk_key(key, head.upload, index),
                      Value::copy_of(elements.substr(index * head.chunk_bytes, head.chunk_bytes))};
        },
        [](size_t, Outcome&&) {});
    if (uploads.seal(head.upload)) return true;
  } catch (CallFailed& failed) {
    give_up();
    // Whatever became of that write, the array has not changed.
    if (failed.outcome.status == Status::kUnknown) failed.outcome = {Status::kUnavailable};
    throw;
  }
  give_up();
  return false;
}

// A writer that finds the key changed does not try again. The other write happened during this
// one, so this one counts as having come just before it.
Version put_in_chunks(Client& client, const std::string& key, const ArrayShape& shape,
                      std::string_view elements) {
  Uploads uploads(client, key);
  tidy([&] { uploads.sweep(); });  // What a dead writer left may be the room that this one needs.
  const Version replaces = client.get(key).version;
  ArrayHead head{shape, client.random(),
                 ArrayHead::kChunkBytes / shape.element_bytes() * shape.element_bytes()};
  NoteKeeper note(client, key);
  while (!upload(client, uploads, note, key, head, elements, replaces)) {
    if (const Version now = client.get(key).version; now != replaces) return now;
    head.upload = client.random();
  }
  const Outcome outcome = client.run({Op::kPutIf, key, head.with({}), replaces});
  tidy([&] {
    if (outcome.status != Status::kOk) {
      uploads.give_up(head.upload, head.chunks());
    } else {
      uploads.sweep();
      // The key was absent, written and erased again meanwhile, and these chunks went with it.
      if (!uploads.keeps(head.upload)) client.run({Op::kEraseIf, key, {}, outcome.version});
    }
    note.remove();
  });
  return outcome.version;
}

// Returns false if a chunk is gone.
bool read_chunks(Client& client, const std::string& key, const ArrayHead& head,
                 const Selection& selection, char* out) {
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
    if (is_whole) selection.copy(offset, chunk.value.bytes(), out);
  });
  return is_whole;
}

}  // namespace

Version put_array(Client& client, const std::string& key, const ArrayShape& shape,
                  const char* elements) {
  const std::string_view bytes(elements, shape.bytes());
  if (bytes.size() > ArrayHead::kMostInlineBytes) return put_in_chunks(client, key, shape, bytes);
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
  size_t erased = 0;
  overwrite(
      client, keys,
      [&](size_t index) {
        return Call{Op::kErase, keys[index]};
      },
      [&](size_t, Outcome&& outcome) { erased += outcome.status == Status::kOk ? 1 : 0; });
  return erased;
}

Version get_array(Client& client, const std::string& key, const ArrayRead& read) {
  for (Version broken = 0;;) {
    const Outcome got = client.get(key);
    // A head that stays while its chunks go is being erased.
    if (got.status != Status::kOk || got.version == broken) return 0;
    const std::optional<ArrayHead> head = ArrayHead::of(got.value);
    if (!head) {
      throw std::invalid_argument(
          fmt::format("{:?} holds plain bytes, which have no shape; read them with get", key));
    }
    const Selection selection(head->shape, read.slices,
                              read.as_column_major.value_or(head->shape.is_column_major));
    char* out = read.place(selection.shape());
    if (out == nullptr) return got.version;
    if (head->upload == 0) {
      selection.copy(0, got.value.bytes().substr(0, head->shape.bytes()), out);
      return got.version;
    }
    if (read_chunks(client, key, *head, selection, out)) return got.version;
    broken = got.version;
  }
}

}  // namespace holdfast::core
