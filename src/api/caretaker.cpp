#include "api/caretaker.h"

#include <system_error>

#include "api/session.h"
#include "recipes/upload_notes.h"
#include "recipes/uploads.h"

namespace holdfast::core {
namespace {

constexpr std::chrono::seconds kCaretakerRest{6};
// A writer that shows no progress for so long is taken for dead, and must start its array again. So
// this is far longer than a chunk takes on the slowest link.
constexpr std::chrono::seconds kPatienceWithWriters{60};

}  // namespace

Caretaker::Caretaker(Session& session)
    : client_(session, SessionClient::Caller::kLibrary), finder_(*session.local()) {
  try {
    thread_ = Thread("holdfast-tidy", [this] { work(); });
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    // The rank works without it, and an array's next write frees its chunks too.
  }
}

Caretaker::~Caretaker() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  stopping_.notify_all();
}

void Caretaker::work() {
  UploadCollector collector(client_, kPatienceWithWriters);
  for (bool is_soon = false;
       rest(is_soon ? UploadCollector::kPatienceWithSilent : kCaretakerRest);) {
    try {
      is_soon = collector.look();
      free_replaced_arrays();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the next look repeats it.
    }
  }
}

void Caretaker::free_replaced_arrays() {
  for (std::string& array : finder_.find_more()) {
    try {
      Uploads(client_, std::move(array)).free_replaced();
    } catch (const CallFailed& failed) {
      if (!failed.outcome.is_lost) throw;  // Each further call might take its whole time.
    }
  }
}

bool Caretaker::rest(Duration span) {
  std::unique_lock lock(mutex_);
  return !stopping_.wait_for(lock, span, [&] { return is_stopped_; });
}

}  // namespace holdfast::core
