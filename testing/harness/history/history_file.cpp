#include "testing/harness/history/history_file.h"

#include <variant>

namespace holdfast::harness {
namespace {

struct Began {
  std::string key;
  Request request;
  HOLDFAST_FIELDS(key, request)
};

struct Ended {
  uint64_t calls_since = 0;  // How many others began after it did.
  Response response;
  HOLDFAST_FIELDS(calls_since, response)
};

template <class T>
struct Lasting {
  T item;
  std::optional<Duration> length;  // None if it never ended.
  HOLDFAST_FIELDS(item, length)

  static Lasting of(const T& item) {
    return {item, item.end == core::kNever ? std::nullopt : std::optional(item.end - item.begin)};
  }
  T from(Time begin) {
    item.begin = begin;
    item.end = length ? begin + *length : core::kNever;
    return std::move(item);
  }
};

using Event = std::variant<Began, Ended, Lasting<Scan>, Lasting<Incident>>;

struct Entry {
  Duration step{};  // From the time of the entry before.
  Event event;
  HOLDFAST_FIELDS(step, event)
};

// Keeps the sums of a damaged file's times from overflowing.
bool is_plausible(Duration time) {
  constexpr Duration kAges(int64_t{1} << 60);
  return -kAges < time && time < kAges;
}

// Replays one file's entries into a history.
class Replay {
 public:
  explicit Replay(History& history) : history_(history), first_(history.records.size()) {}

  bool apply(Entry& entry) {
    if (!is_plausible(entry.step)) return false;
    now_ += entry.step;
    return is_plausible(now_.time_since_epoch()) && std::visit(*this, entry.event);
  }

  bool operator()(Began& began) {
    began.request.begin = now_;
    history_.begin(began.key, began.request);
    return is_plausible(began.request.timeout);
  }
  bool operator()(Ended& ended) {
    std::vector<Record>& records = history_.records;
    if (ended.calls_since >= records.size() - first_) return false;
    ended.response.end = now_;
    records[records.size() - 1 - ended.calls_since].response = ended.response;
    return true;
  }
  bool operator()(Lasting<Scan>& scan) { return add(scan, history_.scans); }
  bool operator()(Lasting<Incident>& incident) { return add(incident, history_.incidents); }

 private:
  template <class T>
  bool add(Lasting<T>& lasting, std::vector<T>& items) {
    if (!is_plausible(lasting.length.value_or(Duration{}))) return false;
    items.push_back(lasting.from(now_));
    return true;
  }

  History& history_;
  size_t first_;
  Time now_;
};

void load_file(const std::filesystem::path& path, History& history) {
  if (path.extension() == ".jsonl") return load_json_lines(path, history);
  Replay replay(history);
  visit_entries(path, [&](std::string_view bytes) {
    std::optional<Entry> entry = core::decode<Entry>(bytes);
    return entry && replay.apply(*entry);
  });
}

}  // namespace

Time wall_time() {
  return Time(
      std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()));
}

void HistoryWriter::append(Time time, auto event) {
  entries_.append(Entry{time - std::exchange(now_, time), std::move(event)});
}

uint64_t HistoryWriter::begin(std::string_view key, const Request& request) {
  const std::scoped_lock lock(mutex_);
  append(request.begin, Began{std::string(key), request});
  return ++calls_;
}

void HistoryWriter::end(uint64_t call, const Response& response) {
  const std::scoped_lock lock(mutex_);
  append(response.end, Ended{calls_ - call, response});
}

void HistoryWriter::add(const Scan& scan) {
  const std::scoped_lock lock(mutex_);
  append(scan.begin, Lasting<Scan>::of(scan));
}

void HistoryWriter::add(const Incident& incident) {
  const std::scoped_lock lock(mutex_);
  append(incident.begin, Lasting<Incident>::of(incident));
}

void load(const std::filesystem::path& path, History& history) {
  if (!std::filesystem::is_directory(path)) return load_file(path, history);
  for (const std::filesystem::path& file :
       tools::files_below(path, {kHistoryExtension, ".jsonl"})) {
    load_file(file, history);
  }
}

void save(const History& history, const std::filesystem::path& file) {
  HistoryWriter writer(file);
  for (const Record& record : history.records) {
    const uint64_t call = writer.begin(history.key(record.key), record.request);
    if (record.returned()) writer.end(call, record.response);
  }
  for (const Scan& scan : history.scans) writer.add(scan);
  for (const Incident& incident : history.incidents) writer.add(incident);
}

}  // namespace holdfast::harness
