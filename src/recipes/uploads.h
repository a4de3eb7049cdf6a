#pragma once

#include <map>

#include "recipes/shared_record.h"

namespace holdfast::core {

// Every set of chunks that one array's key has: that of the array itself, those being written, and
// those to be freed. A writer lists its chunks before it puts the first, so whoever writes the key
// next can free them.
//
// A head is committed by a conditional put. Once the key has left a version, no commit at that
// version can succeed, so its chunks may go. But "absent" comes back after an erase. So a head that
// was committed on an absent key counts only once this list confirms it, and never if the list has
// made it void first. Nobody tidies a void head away while its writer may live. So a writer that
// finds its head gone knows that a later write has replaced it, and does not commit again. One that
// finds it there uploads again and replaces it, and readers wait for that.
//
// Plain calls see a void head, so silence alone makes no upload void. Its writer must be gone, or
// have been both silent and overtaken, in either order. It is overtaken when the key is written, a
// write of the key finds no room, or its prefix is erased.
class Uploads {
 public:
  enum class Stage : uint8_t { kWriting, kSealed, kCommitted, kGivenUp, kVoid, kLast = kVoid };

  Uploads(Client& client, std::string array);

  [[nodiscard]] const std::string& key() const { return record_.key(); }
  static std::optional<std::string_view> array_of(std::string_view key);  // If it is such a key.

  // `is_repeat` if the same call has had an upload given up.
  void begin(uint64_t upload, uint64_t chunks, bool is_repeat);
  // Says that all chunks are stored, and that the commit will be at version `replaces`. False if
  // they have been given up already.
  [[nodiscard]] bool seal(uint64_t upload, Version replaces);
  // For an upload that a head has named. Returns its stage afterwards, if it is still listed.
  [[nodiscard]] std::optional<Stage> confirm(uint64_t upload);
  // For its writer, which knows that no head names the upload or ever will.
  void give_up(uint64_t upload, uint64_t chunks);
  // For its writer, which ends without knowing whether the upload will count.
  void leave(uint64_t upload);
  // For a writer that has found no room. Returns whether another try may find some.
  bool claim_room();
  // For a writer that seems to have died: gives its upload up, unless its commit could still
  // succeed, and sweeps. The upload must have begun, so that one which is not listed can
  // never be sealed.
  void abandon(uint64_t upload, uint64_t chunks);
  // The same for a writer of which nothing is known. It is spared once it has sealed its upload or
  // begun again, so that no number of these calls keeps it from ending.
  void abandon_first_try(uint64_t upload, uint64_t chunks);
  // Frees all chunks that are not the array's, and never will be. It needs no room.
  void sweep() { sweep(0); }
  void abandon_all() { sweep(kAll); }
  // The same, but it gives up no writer. A plain put or erase of the key leaves this to be done.
  void free_replaced() { sweep(std::nullopt); }
  // These three are as of the last call.
  [[nodiscard]] bool keeps(uint64_t upload) const;
  [[nodiscard]] bool is_open(uint64_t upload) const;  // Whether it may still be sealed.
  // Whether it is void and its writer may live. Any other void head stands for an absent key.
  [[nodiscard]] bool may_be_stored_again(uint64_t upload) const;

 private:
  struct Upload {
    uint64_t id = 0;
    uint64_t chunks = 0;
    Version replaces = 0;
    Owner owner;
    Stage stage = Stage::kWriting;
    HOLDFAST_FIELDS(id, chunks, replaces, owner, stage)

    [[nodiscard]] bool is_first_commit() const {
      return stage == Stage::kSealed && replaces <= kBothMarks;
    }
    bool mark(Version marks) {  // Returns whether any is new.
      const Version before = std::exchange(replaces, replaces | marks);
      return replaces != before;
    }
  };
  using List = std::vector<Upload>;
  static constexpr uint64_t kAll = UINT64_MAX;  // In place of an upload's ID.
  // In `replaces`, until the upload is sealed. No version is longer, so sealing needs no room.
  static constexpr Version kFirstTry = UINT64_MAX;
  static constexpr Version kRepeat = UINT64_MAX - 1;
  // Marks on a `replaces` of 0. No key has these versions, and they are as short.
  static constexpr Version kSilent = 1;  // The writer has seemed to stop.
  static constexpr Version kOvertaken = 2;
  static constexpr Version kBothMarks = kSilent | kOvertaken;

  bool mark(uint64_t upload, Version marks);
  // Gives up the writer of `abandoned` and those that have stopped, or without it nobody.
  void sweep(std::optional<uint64_t> abandoned);
  bool judge(List& list, std::optional<uint64_t> abandoned);
  bool judge_first_commit(Upload& upload, Version current, std::optional<uint64_t> abandoned);
  bool has_stopped(const Upload& upload, std::optional<uint64_t> abandoned);
  static Stage stage_of(const Upload& upload, Version current, bool has_stopped);
  void erase_head(uint64_t upload);
  void erase_chunks(uint64_t upload, uint64_t chunks);
  void remove(uint64_t upload);

  Client& client_;
  std::string array_;
  SharedRecord<List> record_;
};

// The chunks and lists of uploads that an erase_prefix finds. It must not erase them as it finds
// them, since it may miss a head that names them, or that is about to.
class ArrayRemains {
 public:
  bool take(std::string_view key);  // False for any other key.
  // Frees those that no head names, once the heads that were found are erased.
  void free(Client& client) const;

 private:
  std::map<std::string, std::map<uint64_t, uint64_t>> chunks_;  // How many, by array and upload.
};

}  // namespace holdfast::core
