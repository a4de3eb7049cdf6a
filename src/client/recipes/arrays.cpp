#include "client/recipes/arrays.h"

#include "base/guard.h"
#include "client/recipes/chunked_put.h"
#include "client/recipes/uploads.h"

namespace holdfast::core {
namespace {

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

size_t erase_arrays_for_good(Client& client, std::span<const std::string> keys) {
  size_t erased = 0;
  overwrite(
      client, keys,
      [&](size_t index) {
        return Call{Op::kErase, keys[index]};
      },
      [&](size_t, Outcome&& outcome) { erased += outcome.status == Status::kOk ? 1 : 0; },
      /*gives_up_writers=*/true);
  return erased;
}

}  // namespace holdfast::core
