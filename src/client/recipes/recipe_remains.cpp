#include "client/recipes/recipe_remains.h"

#include <algorithm>

#include "base/counter.h"
#include "client/recipes/checkpoint_series.h"
#include "client/recipes/hidden_keys.h"
#include "client/recipes/ledger_pages.h"
#include "client/recipes/log.h"

namespace holdfast::core {
namespace {

// All of the key up to a ledger's "tasks/", with its ID. Empty for any other key.
std::string_view task_folder_of(std::string_view key) {
  const size_t end = key.find("tasks/", user_name_of(key).size());
  return end == std::string_view::npos ? std::string_view() : key.substr(0, end);
}

// Of the keys that only a record gives meaning to. Its ID tells them from those of a later record.
std::string_view folder_of_key(std::string_view key) {
  const std::string_view tasks = task_folder_of(key);
  return tasks.empty() ? CheckpointSeries::save_folder_of(key) : tasks;
}

int64_t position_of_record(std::string_view record) {
  uint64_t position = 0;
  for (const char byte : record.substr(record.size() - kPositionBytes)) {
    position = position << 8 | static_cast<uint8_t>(byte);
  }
  return records_in(static_cast<int64_t>(position));
}

}  // namespace

bool RecipeRemains::was_deferred(std::string_view key, Version version) const {
  if (!is_record_key(key)) return folders_.contains(folder_of_key(key));
  const auto log = logs_.find(length_key_of(key));
  return log != logs_.end() && version <= log->second.newest;
}

bool RecipeRemains::defers(std::string_view key, Version version) {
  if (!is_hidden(key) || is_hidden(prefix_)) return false;
  if (is_record_key(key) || is_length_key(key)) {
    Log& log = logs_[length_key(user_name_of(key))];
    log.newest = std::max(log.newest, version);
    if (is_record_key(key)) log.first = std::min(log.first, position_of_record(key));
    return true;
  }
  if (was_deferred(key, version)) return true;
  const std::string_view folder = folder_of_key(key);
  if (!folder.empty()) folders_.emplace(folder);
  const std::string_view name = user_name_of(key);
  const std::string_view rest = key.substr(name.size() + kHiddenMark.size());
  if (rest == "ledger" || LedgerPages::names_copy(rest) || !task_folder_of(key).empty()) {
    roots_.insert(hidden_key(name, "ledger"));
    has_ledger_ = true;
  } else if (rest == "steps" || !folder.empty()) {
    roots_.insert(hidden_key(name, "steps"));
  }
  return !folder.empty();
}

void RecipeRemains::Log::count(int64_t counter) {
  keys[log_tag_in(counter)] = 1 + std::max<int64_t>(records_in(counter) - first, 0);
}

int64_t RecipeRemains::keys_of_ended_logs() const {
  int64_t sum = 0;
  for (const auto& [length, log] : logs_) {
    for (const auto& [tag, keys] : log.keys) sum += keys;
  }
  return sum;
}

// Each log is counted before its erase too, whose answer may be lost.
void RecipeRemains::end_logs(Client& client) {
  struct Standing {
    const std::string& length;
    Log& log;
    Outcome got;
    bool has_first = false;
  };
  std::vector<Standing> all;
  all.reserve(logs_.size());
  for (auto& [length, log] : logs_) all.push_back({length, log});
  client.run_all(
      2 * all.size(), kSmallCallWindow,
      [&](size_t index) {
        const Standing& each = all[index / 2];
        return Call{Op::kGet,
                    index % 2 == 0 ? each.length : record_key(each.length, each.log.first)};
      },
      [&](size_t index, Outcome&& got) {
        Standing& each = all[index / 2];
        if (index % 2 == 1) each.has_first = got.status == Status::kOk;
        if (index % 2 == 0) each.got = std::move(got);
      });
  std::vector<Standing> left;
  for (Standing& each : all) {
    if (each.got.status != Status::kOk) continue;
    const bool is_counter = each.got.value.size() == kCounterBytes;
    each.got.number = is_counter ? read_counter(each.got.value) : 0;
    if (is_counter && !each.has_first)  // It has been trimmed.
      each.log.first = RecordLog(client, std::string(user_name_of(each.length))).first();
    each.log.newest = std::max(each.log.newest, each.got.version);
    each.log.count(each.got.number);
    left.push_back(std::move(each));
  }
  client.run_all(
      left.size(), kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kErase, left[index].length};
      },
      [&](size_t index, Outcome&& erased) {
        Log& log = left[index].log;
        log.keys.erase(log_tag_in(left[index].got.number));
        if (erased.status != Status::kOk) return;
        log.newest = std::max(log.newest, erased.version);
        log.count(erased.number);
      });
}

void RecipeRemains::erase_roots(Client& client) {
  end_logs(client);
  const std::vector<std::string> all(roots_.begin(), roots_.end());
  std::vector<std::string> left;
  client.run_all(
      all.size(), kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kGet, all[index]};
      },
      [&](size_t index, Outcome&& got) {
        if (got.status == Status::kOk) left.push_back(all[index]);
      });
  for (const std::string& root : left) {
    const std::string name(user_name_of(root));
    if (root == hidden_key(name, "steps")) {
      CheckpointSeries(client, name, 1).erase();
    } else {
      client.run({Op::kErase, root});
    }
  }
}

void RecipeRemains::erase_strays(Client& client) const {
  if (has_ledger_) LedgerPages::erase_strays(client, prefix_);
}

}  // namespace holdfast::core
