#pragma once

#include <map>

#include "recipes/shared_record.h"

// Lets the job find the chunks of a writer that died, without searching its keys. While a process
// uploads an array it keeps a note in a slot. There is a slot for each rank, and guests pick any.
namespace holdfast::core {

struct UploadNote {
  std::string array;
  uint64_t upload = 0;
  uint64_t chunks = 0;
  Owner owner;
  uint64_t renewals = 0;
  HOLDFAST_FIELDS(array, upload, chunks, owner, renewals)
};
using NoteSlot = SharedRecord<std::vector<UploadNote>>;

// The writer's side.
class NoteKeeper {
 public:
  NoteKeeper(Client& client, std::string array);

  // Call it before each chunk, and only once Uploads lists the upload.
  void keep(uint64_t upload, uint64_t chunks);
  // Call it once nothing is left to free.
  void remove();

 private:
  Client& client_;
  NoteSlot slot_;
  UploadNote note_;
  Time renewed_;
};

// Frees what the writers of abandoned notes have left. Giving an upload up is always safe, as its
// writer then begins again, so `patience` only decides how soon room comes back.
class UploadCollector {
 public:
  static constexpr Duration kPatienceWithSilent = std::chrono::seconds(4);

  // Nobody knows when a guest dies. So a note is also abandoned if it stands still for `patience`.
  UploadCollector(Client& client, Duration patience) : client_(client), patience_(patience) {}

  // Looks at this rank's slot, and at those of the ranks after it that do not work. Returns whether
  // to look again after kPatienceWithSilent.
  bool look();
  // Returns how many notes it found abandoned.
  size_t look_at(Rank slot);

 private:
  struct Sighting {
    uint64_t renewals = 0;
    Time since;
  };

  bool is_first_at_work(const Crew& crew);
  void look_beyond_job(uint32_t size);

  Client& client_;
  Duration patience_;
  bool has_silent_writer_ = false;
  bool has_looked_beyond_ = false;
  std::map<Rank, std::map<uint64_t, Sighting>> sightings_;  // By slot and upload.
};

}  // namespace holdfast::core
