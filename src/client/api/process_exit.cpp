#include "client/api/process_exit.h"

#include <absl/functional/function_ref.h>
#include <cxxabi.h>
#include <dlfcn.h>
#include <pthread.h>
#include <unwind.h>

#include <bit>
#include <cstdio>
#include <cstdlib>
#include <thread>

#include "base/thread_slot.h"
#include "client/api/boundary.h"
#include "client/api/last_thread.h"
#include "client/api/open_stores.h"

namespace holdfast::core {
namespace {

// How long an exit waits for background puts that its own thread may be holding up.
constexpr Duration kWaitFromWithinCall = std::chrono::seconds(5);
constexpr Duration kExitPoll = std::chrono::milliseconds(1);

std::atomic<bool> has_opened_a_store = false;
std::atomic<Leaving> exit_leaving = Leaving::kNo;
std::atomic<bool> knows_exit_status = false;
std::atomic<bool> has_untold_failure = false;
std::atomic<bool> exit_awaits_puts = false;
std::atomic<uint32_t> calls_since_open = UINT32_MAX;
// Held across a fork, unlike glibc's lock on exit handlers, which a child would inherit as taken.
std::mutex adding_handler;

ThreadSlot<const InsideLibrary>& innermost_call() {
  static ThreadSlot<const InsideLibrary> slot;
  return slot;
}

void for_each_session(absl::FunctionRef<void(Session&)> visit) {
  if (!has_opened_a_store) return;
  visit_noted_sessions([&](Session& session) {
    if (!session.forked()) visit(session);
  });
}

// A signal handler that exits never returns to the call that it has interrupted.
void abandon_interrupted_call() {
  if (innermost_call().get() == nullptr) return;
  const CallerState caller;
  for_each_session([](Session& session) {
    if (innermost_call().get() == nullptr || !session.abandon_own_wait()) return;
    innermost_call().set(nullptr);
    exit_leaving = std::max(exit_leaving.load(), Leaving::kInGoodOrder);
  });
}

// It takes no lock, as a signal handler may have called exit from anywhere.
void await_all_puts() {
  const bool may_hold_them_up = innermost_call().get() != nullptr || CallMutex::is_any_held();
  const auto deadline =
      may_hold_them_up ? Clock::now() + kWaitFromWithinCall : Clock::time_point::max();
  for_each_session([&](Session& session) {
    while (!session.closing() && session.before_close().may_be_under_way() &&
           Clock::now() < deadline) {
      std::this_thread::sleep_for(kExitPoll);
    }
  });
}

// Unlike an atexit handler, this runs after all of the program's own, which may still make calls.
// dlclose does not run it, as the library is linked so that it is never unloaded.
[[gnu::destructor]] void end_all_stores() {
  if (!has_opened_a_store) return;
  [[maybe_unused]] const bool can_throw = prepare_to_throw();  // It must go on regardless.
  const CallerState caller;
  abandon_interrupted_call();
  if (exit_awaits_puts && exit_leaving != Leaving::kAfterError) await_all_puts();
  if (innermost_call().get() == nullptr) {
    const InsideLibrary inside;
    const Leaving how = std::max(exit_leaving.load(), Leaving::kInGoodOrder);
    for_each_session([&](Session& session) { session.way_out().ask_to_leave(how); });
    for_each_session([&](Session& session) { session.leave_at_exit(how); });
  }
  for_each_session([](Session& session) {
    PendingWorkList& puts = session.before_close();
    if (puts.may_be_under_way() || puts.may_have_failed()) {
      fail_at_exit("the process has ended before a background put could store its part");
    }
  });
}

// The parent sees only the lowest byte.
bool reads_as_success(int status) { return status % 256 == 0; }

// The caller of quick_exit is in a hurry to hand over, whatever its status.
void end_all_stores_quickly(void* /*unused*/, int status) {
  abandon_interrupted_call();
  if (status == 0) await_all_puts();
  exit_leaving = Leaving::kAfterError;
  end_all_stores();
  if (reads_as_success(status) && has_untold_failure.exchange(false)) std::quick_exit(EXIT_FAILURE);
}

void watch_quick_exit() {
#ifdef __GLIBC__
  // glibc calls these as it does those of __cxa_atexit: with an argument, and then the status.
  std::at_quick_exit(
      std::bit_cast<void (*)()>(reinterpret_cast<uintptr_t>(&end_all_stores_quickly)));
#else
  std::at_quick_exit([] { end_all_stores_quickly(nullptr, 0); });
#endif
}

void note_exit_status(int status) {
  knows_exit_status = true;
  if (status != 0) exit_leaving = Leaving::kAfterError;
  abandon_interrupted_call();
}

[[maybe_unused]] void on_exit_status(int status, void* /*unused*/) {
  note_exit_status(status);
  if (!reads_as_success(status) || !has_untold_failure.exchange(false)) return;
  if (status == 0) await_all_puts();  // One store's failure must not cost another's puts.
  // glibc lets a handler call exit: the remaining ones run, and the later status counts.
  std::exit(EXIT_FAILURE);  // NOLINT(concurrency-mt-unsafe)
}

void watch_exit_status(void* /*unused*/ = nullptr) {
#ifdef __GLIBC__
  on_exit(on_exit_status, nullptr);
#endif
}

[[maybe_unused]] void finish_all_puts(int status, void* /*unused*/) {
  exit_awaits_puts = false;  // A later exit handler may start another put.
  note_exit_status(status);
  if (status != 0) return;
  await_all_puts();
  if (innermost_call().get() != nullptr) return;
  guarded([] { for_each_session([](Session& session) { session.print_verdict(); }); });
}

// A static program has no names. In one that is not position-independent, `function` may be a stub.
bool is_called_by([[maybe_unused]] void (*function)(int), [[maybe_unused]] std::string_view name) {
  bool is_found = false;
#ifdef __GLIBC__
  auto finds = [&](uintptr_t start) {
    Dl_info symbol{};
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the unwinder's addresses are integers.
    dladdr(reinterpret_cast<void*>(start), &symbol);
    is_found = start == reinterpret_cast<uintptr_t>(function) ||
               (symbol.dli_sname != nullptr && symbol.dli_sname == name);
    return is_found;
  };
  const auto look = [](_Unwind_Context* frame, void* test) {
    return (*static_cast<decltype(finds)*>(test))(_Unwind_GetRegionStart(frame)) ? _URC_END_OF_STACK
                                                                                 : _URC_NO_REASON;
  };
  _Unwind_Backtrace(look, &finds);
#endif
  return is_found;
}

// Whether this thread runs an exit handler that is later than ours. Nothing but the stack tells.
bool exits_with_unknown_status() {
  return has_opened_a_store && !knows_exit_status && is_called_by(&std::exit, "exit");
}

}  // namespace

void end_stores_at_exit() {
  exit_after_programs_last_thread();
  calls_since_open = 0;
  if (has_opened_a_store.exchange(true)) return;
  pthread_atfork([] { adding_handler.lock(); }, [] { adding_handler.unlock(); },
                 [] {
                   adding_handler.unlock();
                   has_untold_failure = false;
                 });
  watch_quick_exit();
  watch_exit_status();
  // Exit handlers run latest first, and a later one may call close. But exit begins with the
  // destructors of its thread, and a handler that one of those adds is the latest of all.
  abi::__cxa_thread_atexit(watch_exit_status, nullptr, &exit_leaving);
}

void finish_puts_at_exit() {
#ifdef __GLIBC__
  if (exit_awaits_puts.exchange(true)) return;
  const std::scoped_lock lock(adding_handler);
  on_exit(finish_all_puts, nullptr);
#endif
}

void await_puts_of_guests(const Session& rank) {
  const auto have_ended = [](Duration slice) {
    bool is_any_left = false;
    for_each_session([&](Session& each) {
      is_any_left |=
          each.local() == nullptr && !each.closing() && each.before_close().may_be_under_way();
    });
    if (is_any_left) std::this_thread::sleep_for(std::min(slice, kExitPoll));
    return !is_any_left;
  };
  while (!rank.block(std::chrono::hours(1), have_ended)) continue;
}

void fail_at_exit(const char* message) {
  std::fprintf(stderr, "holdfast: %s\n", message);
  has_untold_failure = true;
  watch_exit_status();  // A global's destructor runs after all the handlers that open has added.
}

bool will_fail_at_exit() { return has_untold_failure; }

bool is_exiting() {
  return knows_exit_status || leaving_at_exit() != Leaving::kNo ||
         is_called_by(&std::quick_exit, "quick_exit");
}

std::unique_lock<std::mutex> lock_unless_stuck(std::mutex& mutex) {
  constexpr int kTries = 1000;
  std::unique_lock lock(mutex, std::defer_lock);
  for (int tries = 0; tries < kTries && !lock.try_lock(); ++tries) {
    std::this_thread::sleep_for(kExitPoll);
  }
  return lock;
}

// The thread that exits may not be the one that opened. A handler cannot be removed, so this adds
// one ever more rarely.
void renew_exit_watch() {
  constexpr uint32_t kLastCall = 1 << 12;
  if (calls_since_open.load(std::memory_order_relaxed) >= kLastCall) return;
  if (!std::has_single_bit(++calls_since_open)) return;
  const std::scoped_lock lock(adding_handler);
  watch_exit_status();
}

// A handler that is added during exit runs next.
bool defer_until_exit_status(void (*action)(void*), void* argument) {
  if (!exits_with_unknown_status() || abi::__cxa_atexit(action, argument, nullptr) != 0)
    return false;
  watch_exit_status();
  return true;
}

Leaving leaving_at_exit() {
  const Leaving known = exit_leaving;
  return known == Leaving::kNo && exits_with_unknown_status() ? Leaving::kInGoodOrder : known;
}

InsideLibrary::InsideLibrary(bool may_hold_locks) : outer_(innermost_call().get()) {
  innermost_call().set(may_hold_locks ? this : nullptr);
}
InsideLibrary::~InsideLibrary() { innermost_call().set(outer_); }

}  // namespace holdfast::core
