#pragma once

#include "client/recipes/array_head.h"
#include "client/recipes/shared_record.h"

namespace holdfast::core {

// One try at storing a large array's chunks.
struct Upload {
  enum class Stage : uint8_t {
    kFirstTry,
    kSealed,  // Only in old snapshots. It counts as closed.
    kClosed,
    // Only in old snapshots. Chunks may be missing, so a head that names them counts as absent.
    kGivenUp,
    kVoid,
    kLaterTry,  // Of a put whose earlier upload was closed by another process.
    kLast = kLaterTry,
  };

  uint64_t id = 0;
  uint64_t chunks = 0;
  uint64_t renewals = 0;  // Rises while its writer is at work.
  Owner owner;
  Stage stage = Stage::kFirstTry;
  HOLDFAST_FIELDS(id, chunks, renewals, owner, stage)

  [[nodiscard]] bool is_first_try() const { return stage == Stage::kFirstTry; }
  [[nodiscard]] bool is_open() const { return is_first_try() || stage == Stage::kLaterTry; }
  [[nodiscard]] bool is_void() const { return stage == Stage::kGivenUp || stage == Stage::kVoid; }
};

// The list of an array's uploads that may have chunks. A writer lists its upload as open before it
// puts the first chunk. The list is the guard of the array's key, and a head is committed only at a
// version of the list in which its upload is open. A closed upload is never opened again.
//
// So one rule frees all chunks: a chunk is garbage if its upload is not open, and the head, read
// afterwards, does not name it. That stays true once true. Anybody may close any upload, as a
// writer that lives then begins again.
class Uploads {
 public:
  using Closes = absl::FunctionRef<bool(const Upload& open)>;

  Uploads(Client& client, std::string array);

  void begin(uint64_t upload, uint64_t chunks, bool is_first_try);
  void refresh() { record_.read(); }  // For an upload that an earlier call began.
  // These two fail if the upload has been closed.
  [[nodiscard]] bool renew(uint64_t upload);
  // The commit throws kConflict unless the array's key has the `expected` version, if one is given.
  [[nodiscard]] std::optional<Version> commit(const ArrayHead& head, WriteFate& fate,
                                              std::optional<Version> expected = {});
  // For its writer: closes it and sweeps. It frees the chunks even if the upload is not listed.
  void end(uint64_t upload, uint64_t chunks);

  // Closes the chosen uploads, and frees the garbage that is listed. It needs no room.
  void sweep(Closes closes);
  // The same, and it chooses the uploads whose writers seem to have stopped.
  void sweep();
  // Only a writer that cannot come back loses a later try, so that every put ends.
  [[nodiscard]] bool seems_stopped(const Upload& upload);
  // Erases the garbage among chunks that have been seen, whether their uploads are listed or not.
  void sweep_chunks(std::vector<ChunkName> chunks);

  [[nodiscard]] bool is_void(uint64_t upload);

 private:
  using List = std::vector<Upload>;

  [[nodiscard]] const Upload* find(uint64_t upload) const;
  [[nodiscard]] bool is_open(uint64_t upload) const;
  void close(Closes closes);
  void remove(uint64_t upload);

  Client& client_;
  std::string array_;
  SharedRecord<List> record_;
};

}  // namespace holdfast::core
