#pragma once

#include <mutex>

#include "client/api/way_out.h"

namespace holdfast::core {

class Session;

// Has the process's exit end every store that has not closed or left by then. Call it on opening.
void end_stores_at_exit();

// Has an exit with the status 0 wait for the background puts of every store that is still open.
void finish_puts_at_exit();

// For a rank that is about to close unasked: waits for the background puts of its process's guests,
// which need the job. It can be interrupted.
void await_puts_of_guests(const Session& rank);

// Says why on stderr, and turns an exit status of 0 into 1.
void fail_at_exit(const char* message);
[[nodiscard]] bool will_fail_at_exit();
[[nodiscard]] bool is_exiting();

// For an exit from a signal handler, whose own thread may hold the mutex. Empty after a second.
std::unique_lock<std::mutex> lock_unless_stuck(std::mutex& mutex);

// Every call of the program's does this first. It keeps the handler that learns the exit status
// ahead of those that the program adds after open, such as the destructor of a static store.
void renew_exit_watch();

// If the program is exiting with a status that is not known yet, has `action` called as soon as it
// is, and returns true.
bool defer_until_exit_status(void (*action)(void*), void* argument);

// How ranks must leave instead of closing, once the program has called exit with an error, with a
// status that is not known yet, or from within a call. Otherwise kNo.
Leaving leaving_at_exit();

// Marks this thread as inside the library. A signal handler that calls exit there may have
// interrupted it while it held the rank's lock, and then nothing can be handed over.
class InsideLibrary {
 public:
  explicit InsideLibrary(bool may_hold_locks = true);
  InsideLibrary(const InsideLibrary&) = delete;
  InsideLibrary& operator=(const InsideLibrary&) = delete;
  ~InsideLibrary();

 private:
  const InsideLibrary* outer_;
};

}  // namespace holdfast::core
