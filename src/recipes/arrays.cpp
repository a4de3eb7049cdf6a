#include "recipes/arrays.h"

#include <fmt/format.h>

#include <set>

#include "base/guard.h"
#include "recipes/chunked_put.h"
#include "recipes/uploads.h"
#include "wire/late_answer.h"

namespace holdfast::core {
namespace {

constexpr uint32_t kMostReadTries = 32;
// A read ends if its chunks keep arriving too slowly for any to be whole in this time.
constexpr Duration kLongestChunkRead = std::chrono::seconds(60);

// Makes a write of each key, and frees the chunks of the arrays that this replaces. The lists of
// chunks are read beside the writes, so a key that never held a large array costs one round trip.
void overwrite(Client& client, std::span<const std::string> keys, Client::Make make,
               Client::Take take, bool gives_up_writers = false) {
  std::vector<size_t> with_chunks;
  size_t written = 0;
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
          ++written;
          take(index / 2, std::move(outcome));
        });
  } catch (const CallFailed& failed) {
    if (written == 0) throw;
    // No repeat could read a list that is lost. Its chunks, if any, are swept after the reset.
    if (written < keys.size() || !failed.outcome.is_lost) throw_after_write(failed);
  }
  try {
    for (const size_t index : with_chunks) {
      end_unfinished_puts(client, keys[index]);
      Uploads uploads(client, keys[index]);
      uploads.sweep(
          [&](const Upload& open) { return gives_up_writers || uploads.seems_stopped(open); });
    }
  } catch (const CallFailed& failed) {
    throw_after_write(failed);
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

// Gets the chunks. One that was arriving when its get ran out of time is asked for again, which
// goes on from its pieces. If the whole read failed instead, its repeat would begin with the first
// chunk.
void get_chunks(Client& client, const std::string& key, const ArrayHead& head,
                std::set<uint64_t> needed, absl::FunctionRef<void(uint64_t, Outcome&&)> take) {
  for (Time last_arrival = client.now(); !needed.empty();) {
    const std::vector<uint64_t> asked(needed.begin(), needed.end());
    const auto ask = [&](size_t place) {
      return Call{Op::kGet, chunk_key(key, head.upload, asked[place])};
    };
    try {
      client.run_all(asked.size(), ArrayHead::kChunkWindow, ask, [&](size_t place, Outcome&& got) {
        last_arrival = client.now();
        needed.erase(asked[place]);
        take(asked[place], std::move(got));
      });
    } catch (const CallFailed& failed) {
      if (!was_arriving(failed.outcome) || client.now() - last_arrival >= kLongestChunkRead) throw;
    }
  }
}

// Returns false if a chunk is gone. A read that `is_hurried` keeps the chunks until it has all, so
// that a slow transposition gives no writer the time to replace them.
bool read_chunks(Client& client, const std::string& key, const ArrayHead& head,
                 const Selection& selection, char* out, bool is_hurried) {
  std::vector<std::pair<uint64_t, Value>> kept;
  std::set<uint64_t> needed;
  for (uint64_t index = 0; index < head.chunks(); ++index) {
    if (selection.needs(index * head.chunk_bytes, head.chunk_bytes)) needed.insert(index);
  }
  bool is_whole = true;
  get_chunks(client, key, head, std::move(needed), [&](uint64_t index, Outcome&& chunk) {
    const uint64_t offset = index * head.chunk_bytes;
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
  if (bytes.size() > ArrayHead::kMostInlineBytes) return put_in_chunks(client, key, shape, bytes);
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
  if (!head || head->upload == 0) return head.has_value();
  std::set<uint64_t> all;
  while (all.size() < head->chunks()) all.insert(all.size());
  bool has_all = true;
  get_chunks(client, key, *head, std::move(all),
             [&](uint64_t, Outcome&& chunk) { has_all &= chunk.status == Status::kOk; });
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
