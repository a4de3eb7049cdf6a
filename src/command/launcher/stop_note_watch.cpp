#include "command/launcher/stop_note_watch.h"

#include "command/launcher/job_notes.h"
#include "command/system/files.h"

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
  if (exists_afresh(*note)) has_found = true;
}

}  // namespace holdfast::tools
