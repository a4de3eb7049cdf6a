#pragma once

#include "recipes/shared_record.h"

namespace holdfast::core {

// Every set of chunks that one array's key has: that of the array itself, those being written, and
// those to be freed. A writer lists its chunks before it puts the first, so whoever writes the key
// next can free them.
class Uploads {
 public:
  Uploads(Client& client, std::string array);

  [[nodiscard]] const std::string& key() const { return record_.key(); }

  // `replaces` is the version that the array's key has now. The upload may replace only that.
  void begin(uint64_t upload, uint64_t chunks, Version replaces);
  // Says that all chunks are stored, so that the owner's failure no longer frees them. False if
  // they have been given up already.
  [[nodiscard]] bool seal(uint64_t upload);
  void give_up(uint64_t upload, uint64_t chunks);
  // For a writer that seems to have died: gives its upload up unless that is sealed, and sweeps.
  // The upload must have begun, so that one which is not listed can never be sealed.
  void abandon(uint64_t upload, uint64_t chunks);
  // Frees all chunks that are not the array's, and never will be.
  void sweep();
  [[nodiscard]] bool keeps(uint64_t upload) const;  // As of the last sweep.

 private:
  enum class Stage : uint8_t { kWriting, kSealed, kCommitted, kGivenUp, kLast = kGivenUp };
  struct Upload {
    uint64_t id = 0;
    uint64_t chunks = 0;
    Version replaces = 0;
    Owner owner;
    Stage stage = Stage::kWriting;
    HOLDFAST_FIELDS(id, chunks, replaces, owner, stage)
  };
  using List = std::vector<Upload>;

  bool judge(List& list);
  void free(uint64_t upload, uint64_t chunks);

  Client& client_;
  std::string array_;
  SharedRecord<List> record_;
};

}  // namespace holdfast::core
