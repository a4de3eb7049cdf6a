#include "tools/launcher/stop_note_watch.h"

#include "tools/launcher/job_notes.h"

namespace holdfast::tools {

StopNoteWatch::StopNoteWatch(std::filesystem::path directory, Clock::duration period)
    : period_(period) {
  look_->directory = std::move(directory);
}

bool StopNoteWatch::has_appeared() {
  if (Clock::now() >= next_look_ && tasks_.finish({})) {
    next_look_ = Clock::now() + period_;
    tasks_.post([look = look_] { look->take(); });
  }
  return look_->has_found;
}

void StopNoteWatch::Look::take() {
  if (!note) note = JobNotes(directory).stop_note();
  // Opening the directory gets past an NFS client's memory of a name that was missing.
  std::error_code ignored;
  const std::filesystem::directory_iterator afresh(directory, ignored);
  if (exists(*note, ignored)) has_found = true;
}

}  // namespace holdfast::tools
