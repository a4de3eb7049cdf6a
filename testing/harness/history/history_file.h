#pragma once

#include <filesystem>
#include <iosfwd>
#include <mutex>

#include "testing/harness/history/entry_file.h"
#include "testing/harness/history/history.h"

namespace holdfast::harness {

// The time base of real runs: the wall clock, which machines share up to a stated uncertainty.
Time wall_time();

// One process's part of a history, in a new file. An entry is in the kernel's hands when its
// method returns, so killing the writer loses none. Thread-safe. Throws std::system_error.
class HistoryWriter {
 public:
  explicit HistoryWriter(const std::filesystem::path& file) : entries_(file) {}

  // Call this before making the call. Returns the number to give to end().
  uint64_t begin(std::string_view key, const Request& request);
  void end(uint64_t call, const Response& response);
  void add(const Scan& scan);
  void add(const Incident& incident);

 private:
  void append(Time time, auto event);

  EntryFile entries_;
  std::mutex mutex_;
  Time now_;
  uint64_t calls_ = 0;
};

inline constexpr std::string_view kHistoryExtension = ".history";

// Adds a file, or every *.history and *.jsonl file below a directory. Throws std::runtime_error.
void load(const std::filesystem::path& path, History& history);

// Writes a whole history as one new file.
void save(const History& history, const std::filesystem::path& file);

// One JSON object a line, for other checkers. load() reads it back from a *.jsonl file.
void write_json_lines(const History& history, std::ostream& out);
void load_json_lines(const std::filesystem::path& file, History& history);

}  // namespace holdfast::harness
