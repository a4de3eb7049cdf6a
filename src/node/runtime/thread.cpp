#include "node/runtime/thread.h"

#include <link.h>

#include <atomic>
#include <cerrno>
#include <cfenv>
#include <chrono>
#include <memory>
#include <system_error>
#include <thread>

#include "node/runtime/memory_gauge.h"
#include "node/runtime/signals_blocked.h"

namespace holdfast::core {
namespace {

// The default follows `ulimit -s`, which can exceed the whole reserve, and glibc keeps it mapped
// after the thread has ended.
constexpr size_t kStackBytes = size_t{1} << 20;

// glibc takes the program's thread-local data out of every thread's stack.
size_t thread_local_bytes() {
  size_t total = 0;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t /*size*/, void* sum) {
        for (size_t index = 0; index < object->dlpi_phnum; ++index) {
          const auto& segment = object->dlpi_phdr[index];
          if (segment.p_type != PT_TLS) continue;
          *static_cast<size_t*>(sum) += segment.p_memsz + segment.p_align;
        }
        return 0;
      },
      &total);
  return total;
}

std::atomic<size_t> running_threads = 0;
// Never freed, as another thread may be reading it. A lock could be held across a fork.
std::atomic<const Cores*> cores_of_threads = nullptr;

struct Launch {
  const char* name;
  std::function<void()> body;
};

void* run_launch(void* argument) noexcept {
  const std::unique_ptr<Launch> launch(static_cast<Launch*>(argument));
  std::fesetenv(FE_DFL_ENV);  // A thread inherits its creator's floating-point traps.
  pthread_setname_np(pthread_self(), launch->name);
  // Here and not in the creator, as a limit may be set before this thread first runs.
  share_heaps_if_short();
  while (!prepare_to_throw()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  const ReserveAccess access(Need::kOptional);
  ++running_threads;
  launch->body();
  --running_threads;
  return nullptr;
}

}  // namespace

Thread::Thread(const char* name, std::function<void()> body, Need need) {
  static const size_t stack_bytes = kStackBytes + thread_local_bytes();
  [[maybe_unused]] static const int watches_forks =
      pthread_atfork(nullptr, nullptr, [] { running_threads = 0; });
  const SignalsBlocked blocked;
  auto launch = std::make_unique<Launch>(Launch{name, std::move(body)});
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, stack_bytes);
  const Cores spare = cores();
  if (!spare.empty()) pthread_attr_setaffinity_np(&attributes, sizeof spare.raw(), &spare.raw());
  pthread_t handle{};
  int error = 0;
  // The result is EAGAIN for want of memory and at the limit of threads. Only errno tells which.
  for (const ReserveAccess access(need);;) {
    errno = 0;
    error = pthread_create(&handle, &attributes, run_launch, launch.get());
    if (error == EINVAL && !spare.empty()) {  // The cgroup has lost those cores since.
      pthread_attr_setaffinity_np(&attributes, 0, &spare.raw());
      error = pthread_create(&handle, &attributes, run_launch, launch.get());
    }
    if (error == 0 || errno != ENOMEM || !ReserveAccess::make_room()) break;
  }
  pthread_attr_destroy(&attributes);
  if (error != 0) throw std::system_error(error, std::generic_category());
  [[maybe_unused]] const Launch* const now_the_threads = launch.release();
  handle_ = handle;
}

Thread& Thread::operator=(Thread&& other) noexcept {
  join();
  handle_ = std::exchange(other.handle_, {});
  return *this;
}

void Thread::join() {
  if (const auto handle = std::exchange(handle_, {})) pthread_join(*handle, nullptr);
}

size_t Thread::running() { return running_threads; }

void Thread::use_cores(const Cores& cores) {
  if (cores != Thread::cores()) cores_of_threads = new Cores(cores);
}

Cores Thread::cores() {
  const Cores* const cores = cores_of_threads;
  return cores != nullptr ? *cores : Cores{};
}

void Thread::detach() {
  if (const auto handle = std::exchange(handle_, {})) pthread_detach(*handle);
}

}  // namespace holdfast::core
