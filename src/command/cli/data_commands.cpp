// get, put, erase, scan and snapshot: the public API, as a guest.
#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <optional>

#include "client/api/boundary.h"
#include "client/config/options.h"
#include "client/policy/tenancy.h"
#include "client/recipes/array_head.h"
#include "command/cli/attach_command.h"
#include "command/cli/command.h"
#include "command/cli/guest.h"
#include "command/system/files.h"
#include "command/system/interrupts.h"
#include "command/system/shown.h"
#include "holdfast/binding.h"
#include "holdfast/store.h"
#include "snapshot/series.h"

namespace holdfast::cli::data_commands {
namespace {

using tools::checked;
using tools::shown;

// For the answers that scripts branch on. Any other failure exits with 1.
constexpr int kExitNotFound = 2;
constexpr int kExitConflict = 3;
constexpr int kExitUnknown = 4;

struct Arguments {
  GuestOptions guest;
  KeyArgument key;
  std::optional<std::string> value;
  std::optional<uint64_t> if_version;
  std::string path;
  std::optional<std::string> prefix;
  bool is_prefix = false;
  bool is_hasty = false;

  [[nodiscard]] Store attach() const {
    if (!guest.snapshot.empty()) return Store::open_snapshot(guest.snapshot).value();
    return Store::attach({.dir = guest.dir}).value();
  }
};

// Prints what became of a call on one key, and returns the exit code.
int report(const Arguments& arguments, const Result& result, const Json& more = Json::object()) {
  const int code = result.status() == Status::kNotFound   ? kExitNotFound
                   : result.status() == Status::kConflict ? kExitConflict
                   : result.status() == Status::kUnknown  ? kExitUnknown
                                                          : (result.check(), 0);
  if (arguments.guest.json) {
    Json object{{"status", to_string(result.status())}, {"version", result.version()}};
    set_bytes(object, "key", arguments.key.bytes());
    object.update(more);
    print_json(object);
  } else if (code == kExitConflict) {
    fmt::print(stderr, "holdfast: nothing changed, as {} is at version {}\n",
               shown(arguments.key.bytes()), result.version());
  } else if (code != 0) {
    fmt::print(stderr, "holdfast: {}: {}\n", shown(arguments.key.bytes()),
               code == kExitNotFound ? "no such key"
                                     : "the write may have happened; get the key to find out");
  }
  return code;
}

int get(const Arguments& arguments) {
  const std::string key = arguments.key.bytes();
  const Result item(holdfast_get_as_one_value(arguments.attach().raw(), key.data(), key.size()));
  if (item && core::ArrayHead::names_chunks(item.value())) {
    throw std::invalid_argument(shown(key) + " is an array above 64 MiB; read it with get_array");
  }
  Json more = Json::object();
  if (item && arguments.guest.json) {
    set_bytes(more, "value", item.value());
  } else if (item && isatty(STDOUT_FILENO) != 0) {
    fmt::print("{}\n", shown(item.value()));
  } else if (item) {
    fmt::print("{}", item.value());
  }
  return report(arguments, item, more);
}

// Stops just past the limit, so that an endless input is refused like any other that is too large.
std::string read_standard_input() {
  std::string bytes;
  std::array<char, 1 << 16> chunk;
  while (bytes.size() <= HOLDFAST_MAX_VALUE_SIZE) {
    const ssize_t count = read(STDIN_FILENO, chunk.data(), chunk.size());
    if (checked(count, "cannot read the value") == 0) break;
    bytes.append(chunk.data(), static_cast<size_t>(count));
  }
  return bytes;
}

int put(const Arguments& arguments) {
  const std::string value = arguments.value ? *arguments.value : read_standard_input();
  const std::string key = arguments.key.bytes();
  Store store = arguments.attach();
  const auto deadline = core::Clock::now() + std::chrono::seconds(30);
  Result result = arguments.if_version ? store.put_if(key, value, *arguments.if_version)
                                       : store.put(key, value);
  while (result.status() == Status::kUnknown && core::Clock::now() < deadline) {
    Result settled = store.settle(result.ticket());
    // These are about the question, and say nothing of the put.
    const Status status = settled.status();
    if (status == Status::kInvalidArgument || status == Status::kClosed ||
        status == Status::kFailed)
      break;
    result = std::move(settled);
  }
  if (result && !arguments.guest.json) fmt::print("version {}\n", result.version());
  return report(arguments, result);
}

int erase_all_with(Store& store, const std::string& prefix, bool as_json) {
  // An unset variable of the shell must not empty the store.
  if (prefix.empty()) throw std::invalid_argument("the prefix is empty, so nothing is erased");
  const Task task = store.erase_prefix(prefix).value();
  core::client_of(store.raw()).log_event("`holdfast erase` is erasing the prefix " + shown(prefix));
  const int64_t erased = task.wait().check().number();
  if (as_json) {
    Json object{{"erased", erased}};
    set_bytes(object, "prefix", prefix);
    print_json(object);
  } else {
    fmt::print("erased {} keys\n", erased);
  }
  return 0;
}

int erase(const Arguments& arguments) {
  const std::string key = arguments.key.bytes();
  Store store = Store::attach({.dir = arguments.guest.dir, .retry_for = Seconds(30)}).value();
  if (arguments.is_prefix) return erase_all_with(store, key, arguments.guest.json);
  return report(arguments, arguments.if_version ? store.erase_if(key, *arguments.if_version)
                                                : store.erase_array(key));
}

int scan(const Arguments& arguments) {
  Store store = arguments.attach();
  Cursor cursor = store.scan(arguments.key.bytes()).value();
  while (true) {
    auto page = cursor.next();
    if (page.status() == Status::kNotFound) return 0;
    for (const holdfast_entry& entry : page.value()) {
      const std::string_view key(entry.key, entry.key_size);
      if (arguments.guest.json) {
        Json object{{"version", entry.version}};
        set_bytes(object, "key", key);
        print_json(object);
      } else {
        fmt::print("{}\n", shown(key));
      }
    }
  }
}

// A job that is ending waits for as long as its saver lives, and a file system may hang for good.
void die_if_stuck() {
  static timer_t timer = [] {
    sigevent kills{};
    kills.sigev_notify = SIGEV_SIGNAL;
    kills.sigev_signo = SIGKILL;
    timer_t made{};
    tools::checked(timer_create(CLOCK_MONOTONIC, &kills, &made), "cannot make a timer");
    return made;
  }();
  const itimerspec once{
      .it_value = {
          .tv_sec =
              std::chrono::duration_cast<std::chrono::seconds>(5 * core::kSavePatience).count()}};
  timer_settime(timer, 0, &once, nullptr);
}

std::string save_in_series(const Arguments& arguments) {
  // The shell's variables may be those of another job, so they count only if this one has none.
  const auto job = attach_command(arguments.guest.dir);
  const core::SavePlan plan = fetch_view(*job)->plan();
  core::SeriesOptions series = plan.series;
  if (series.directory.empty()) series = core::series_options(core::process_environment);
  if (series.directory.empty()) {
    throw std::invalid_argument("name a new directory to save in, or set HOLDFAST_SNAPSHOT_DIR");
  }
  if (plan.series.directory.empty()) core::refuse_anothers_series(series.directory, plan);
  const auto log = [](std::string_view line) { fmt::print(stderr, "holdfast: {}\n", line); };
  core::SaveHooks hooks{.log = log, .is_hasty = arguments.is_hasty};
  if (arguments.is_hasty) {
    hooks.on_step = die_if_stuck;
    die_if_stuck();
  }
  return core::extend_series(*job, series, hooks).path;
}

std::string save_at_path(const Arguments& arguments) {
  // The ranks write it, and they have other working directories.
  std::string path = std::filesystem::absolute(arguments.path);
  Store store = arguments.attach();
  (arguments.prefix ? store.snapshot(path, *arguments.prefix) : store.snapshot(path))
      ->wait()
      .check();
  return path;
}

int snapshot(const Arguments& arguments) {
  tools::block_warning_signals();  // `holdfast launch` runs this near the time limit.
  const auto start = std::chrono::steady_clock::now();
  const std::string path = arguments.path.empty() && !arguments.prefix ? save_in_series(arguments)
                                                                       : save_at_path(arguments);
  const double seconds = Seconds(std::chrono::steady_clock::now() - start).count();
  if (arguments.guest.json) {
    Json object{{"seconds", seconds}};
    set_bytes(object, "path", path);
    print_json(object);
  } else {
    fmt::print("saved {} in {:.1f} s; load it with HOLDFAST_RESTORE\n", shown(path), seconds);
  }
  return 0;
}

void declare_get(CLI::App& app, Arguments& given) {
  given.key.declare(app, "key", "The key");
  given.guest.declare_with_snapshot(app);
}

void declare_put(CLI::App& app, Arguments& given) {
  given.key.declare(app, "key", "The key");
  app.add_option_function<std::string>(
      "value", [&given](const std::string& value) { given.value = value; },
      "The value; if there is none, standard input");
  app.add_option("--if-version", given.if_version, "Only at this version; 0 means if absent")
      ->check(CLI::Range(int64_t{0}, INT64_MAX));
  given.guest.declare(app);
}

void declare_erase(CLI::App& app, Arguments& given) {
  given.key.declare(app, "key", "The key");
  app.add_flag("--prefix", given.is_prefix,
               "Erase all keys, checkpoints, ledgers and logs whose names start with the key");
  app.add_option("--if-version", given.if_version, "Only at this version")
      ->check(CLI::Range(int64_t{1}, INT64_MAX))
      ->excludes("--prefix");
  given.guest.declare(app);
}

void declare_scan(CLI::App& app, Arguments& given) {
  given.key.declare(app, "prefix", "By default, all keys");
  given.guest.declare_with_snapshot(app);
}

void declare_snapshot(CLI::App& app, Arguments& given) {
  CLI::Option* path = app.add_option(
      "path", given.path,
      "A new directory that all ranks can write; by default the next in the job's series");
  app.add_option_function<std::string>(
         "--prefix", [&given](const std::string& prefix) { given.prefix = prefix; },
         "Save only the keys that start with this")
      ->needs(path);
  app.add_flag("--hasty", given.is_hasty)->group("");  // For `launch`, as its job ends.
  given.guest.declare(app);
}

const Command kGet("get", "Write a key's value to standard output", declare_get, get);
const Command kPut("put", "Store a value in a running job", declare_put, put);
const Command kErase("erase", "Erase a key or a prefix from a running job", declare_erase, erase);
const Command kScan("scan", "List the keys that start with a prefix", declare_scan, scan);
const Command kSnapshot("snapshot", "Save a running job's data", declare_snapshot, snapshot);

}  // namespace
}  // namespace holdfast::cli::data_commands
