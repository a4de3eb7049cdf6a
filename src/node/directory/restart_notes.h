#pragma once

#include <string>
#include <vector>

#include "node/runtime/handshake.h"
#include "wire/view_image.h"

// A restarted process leaves a small file in the job's directory before it confirms its Join, and
// another once it has joined. So `holdfast recover` knows of restarts that only ranks which have
// since died ever heard of. These functions throw StartError.
namespace holdfast::core {

void note_restart(const std::string& directory, const Secret& job, const Restart& restart);
std::vector<Restart> restarts_in(const std::string& directory, const Secret& job);
// Those, and the processes that the job's record lists. A host's own directory has only its own
// restarts' notes.
std::vector<Restart> processes_on_record(const std::string& directory, const Secret& job);

// A primary leaves a note there too, for the same reason, before its list goes below the floor.
void note_thinning(const std::string& directory, const Secret& job, const Thinning& thinning);
std::vector<Thinning> thinnings_in(const std::string& directory, const Secret& job);

// So does a rank before it proposes to lower the floor for ranks that may still run.
void note_lowering(const std::string& directory, const Secret& job, const Lowering& lowering);

// The lack of a note proves nothing if notes have been deleted, or go to other directories too. So
// rank 0 leaves a first note at the launch, if all ranks share the directory, and nobody writes
// that one again. Ask for it after reading the others, in case they are being deleted.
void write_first_note(const std::string& directory, const Secret& job);
bool has_first_note(const std::string& directory, const Secret& job);
bool has_any_notes(const std::string& directory);  // Of whichever job.
// For a job that is over. It never throws.
void remove_notes(const std::string& directory, const Secret& job);

// A request to declare those ranks dead, with all that the notes say.
Recovery recovery_on_record(const std::string& directory, const Secret& job,
                            std::vector<Rank> dead);

}  // namespace holdfast::core
