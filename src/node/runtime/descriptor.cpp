#include "node/runtime/descriptor.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <mutex>
#include <system_error>
#include <utility>
#include <vector>

namespace holdfast::core {
namespace {

std::atomic<uint32_t> forks{0};

// The lock is held across a fork, so that the child sees no descriptor that is open but unlisted.
struct Registry {
  std::mutex mutex;
  std::vector<bool> owned;
};

Registry& registry();

void close_all_in_child() {
  std::vector<bool>& owned = registry().owned;
  for (size_t number = 0; number < owned.size(); ++number) {
    if (owned[number]) ::close(static_cast<int>(number));
    owned[number] = false;
  }
  ++forks;
  registry().mutex.unlock();
}

// Never destroyed: a rank's thread may still run while the process exits.
Registry& registry() {
  static Registry* const instance = [] {
    auto* made = new Registry;
    pthread_atfork([] { registry().mutex.lock(); }, [] { registry().mutex.unlock(); },
                   close_all_in_child);
    return made;
  }();
  return *instance;
}

}  // namespace

uint32_t fork_depth() { return forks.load(std::memory_order_relaxed); }

size_t descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<rlim_t>(limit.rlim_cur, rlim_t{1} << 20);
}

std::string error_text(int error_number) { return std::generic_category().message(error_number); }

Descriptor::Descriptor(absl::FunctionRef<int()> create) : depth_(fork_depth()) {
  const std::lock_guard lock(registry().mutex);
  number_ = create();
  if (number_ < 0) return;
  std::vector<bool>& owned = registry().owned;
  if (owned.size() <= static_cast<size_t>(number_)) owned.resize(number_ + 1);
  owned[number_] = true;
}

Descriptor Descriptor::of_file(int opened) {
  Descriptor file([opened, error = errno] {
    errno = error;  // Waiting for the lock may have changed it.
    return opened;
  });
  file.is_file_ = true;
  return file;
}

Descriptor::Descriptor(Descriptor&& other) noexcept
    : number_(std::exchange(other.number_, -1)), depth_(other.depth_), is_file_(other.is_file_) {}

Descriptor& Descriptor::operator=(Descriptor&& other) noexcept {
  reset();
  number_ = std::exchange(other.number_, -1);
  depth_ = other.depth_;
  is_file_ = other.is_file_;
  return *this;
}

void Descriptor::reset() {
  const int number = std::exchange(number_, -1);
  if (number < 0 || depth_ != fork_depth()) return;
  const int earlier_error = errno;
  std::unique_lock lock(registry().mutex);
  registry().owned[number] = false;
  if (is_file_) lock.unlock();
  ::close(number);
  errno = earlier_error;
}

bool Descriptor::is_open() const { return number_ >= 0 && depth_ == fork_depth(); }

int Descriptor::release() {
  const std::lock_guard lock(registry().mutex);
  registry().owned[number_] = false;
  return std::exchange(number_, -1);
}

int open_at(int directory, const char* name, int flags) {
  return static_cast<int>(TEMP_FAILURE_RETRY(openat(directory, name, flags | O_CLOEXEC, 0666)));
}

// O_NONBLOCK keeps a FIFO or a device from blocking for ever. A regular file must lose it: on
// Lustre it makes reads refuse to wait for a lock. And it refuses a file on which somebody has a
// lease.
int open_to_read(int directory, const char* name) {
  const int opened = open_at(directory, name, O_RDONLY | O_NONBLOCK);
  if (opened < 0) return errno == EWOULDBLOCK ? open_at(directory, name, O_RDONLY) : opened;
  struct stat status {};
  if (fstat(opened, &status) == 0 && S_ISREG(status.st_mode)) fcntl(opened, F_SETFL, 0);
  return opened;
}

}  // namespace holdfast::core
