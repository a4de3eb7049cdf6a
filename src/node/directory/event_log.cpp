#include "node/directory/event_log.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>

#include "base/checksum.h"
#include "node/runtime/descriptor.h"

namespace holdfast::core {
namespace {

constexpr const char* kEventFolder = "holdfast.events";
constexpr off_t kMostEventBytes = 1 << 20;  // In each of a writer's two files.

// Names and errors come from the user, and must not forge lines or drive a terminal.
std::string printable(std::string_view text) {
  std::string safe(text);
  std::ranges::replace_if(
      safe, [](unsigned char byte) { return byte < ' ' || byte == '\x7f'; }, '?');
  return safe;
}

std::string time_text() {
  using std::chrono::system_clock;
  const system_clock::time_point now = system_clock::now();
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(system_clock::to_time_t(now)),
                     now.time_since_epoch() / std::chrono::milliseconds(1) % 1000);
}

}  // namespace

std::string Event::line() const { return fmt::format("{} {} on {}: {}", time, writer, node, text); }

EventLog::EventLog(const std::filesystem::path& directory, std::string writer,
                   std::string_view node)
    : writer_(std::move(writer)), node_(printable(node)) {
  if (directory.empty()) return;
  folder_ = absolute(directory) / kEventFolder;
  file_ = fmt::format("{}/{:016x}", folder_, hash_of(writer_ + node_));
}

std::string EventLog::add(std::string_view text) const {
  const Event event{time_text(), writer_, node_, printable(text)};
  if (file_.empty()) return event.line();
  mkdir(folder_.c_str(), ACCESSPERMS);
  const int file =
      open_at(AT_FDCWD, file_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_NONBLOCK);
  if (file >= 0) {
    const std::string record =
        fmt::format("{}\t{}\t{}\t{}\n", event.time, event.writer, event.node, event.text);
    const bool is_full =
        write(file, record.data(), record.size()) > 0 && lseek(file, 0, SEEK_CUR) > kMostEventBytes;
    close(file);
    if (is_full) std::rename(file_.c_str(), (file_ + ".old").c_str());
  }
  return event.line();
}

std::vector<Event> events_in(const std::filesystem::path& directory) {
  std::vector<Event> events;
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(directory / kEventFolder, missing)) {
    if (!entry.is_regular_file(missing)) continue;
    std::ifstream file(entry.path());
    for (std::string line; std::getline(file, line);) {
      const std::vector<std::string> fields = absl::StrSplit(line, '\t');
      if (fields.size() != 4) continue;
      events.push_back(
          {printable(fields[0]), printable(fields[1]), printable(fields[2]), printable(fields[3])});
    }
  }
  std::ranges::stable_sort(events, {}, &Event::time);
  return events;
}

}  // namespace holdfast::core
