#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

// The job's log lines, kept in HOLDFAST_DIR so that they outlive the ranks that wrote them.
namespace holdfast::core {

struct Event {
  std::string time;    // Such as 2027-01-06T10:27:36.123Z, by its writer's clock.
  std::string writer;  // Such as "rank 3", or "launch".
  std::string node;
  std::string text;

  [[nodiscard]] std::string line() const;
};

// Each writer has a file of its own, as appends from two nodes may overwrite each other.
class EventLog {
 public:
  // An empty directory keeps nothing.
  EventLog(const std::filesystem::path& directory, std::string writer, std::string_view node);

  // Returns the event's line, whether or not it could be kept. It may block on the file system.
  std::string add(std::string_view text) const;  // NOLINT(modernize-use-nodiscard)

 private:
  // Not paths: those allocate inside the C++ library, out of the memory reserve's reach, and a rank
  // that has no other memory left still logs.
  std::string folder_;
  std::string file_;
  std::string writer_;
  std::string node_;
};

std::vector<Event> events_in(const std::filesystem::path& directory);  // Oldest first.

}  // namespace holdfast::core
