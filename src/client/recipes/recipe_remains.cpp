#include "client/recipes/recipe_remains.h"

#include <algorithm>

#include "base/log_keys.h"
#include "client/recipes/checkpoint_series.h"
#include "client/recipes/hidden_keys.h"
#include "client/recipes/ledger_pages.h"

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

}  // namespace

bool RecipeRemains::was_deferred(std::string_view key, Version version) const {
  if (!is_record_key(key)) return folders_.contains(folder_of_key(key));
  const auto log = logs_.find(length_key_of(key));
  return log != logs_.end() && version <= log->second;
}

bool RecipeRemains::defers(std::string_view key, Version version) {
  if (!is_hidden(key) || is_hidden(prefix_)) return false;
  if (is_record_key(key) || is_length_key(key)) {
    const std::string length = length_key(user_name_of(key));
    Version& newest = logs_[length];
    newest = std::max(newest, version);
    roots_.insert(length);
    return is_record_key(key);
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

void RecipeRemains::erase_roots(Client& client) {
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
    if (root == length_key(name)) {
      // The second scan takes and counts its records, also those that the first did not see.
      const Outcome erased = client.run({Op::kErase, root});
      if (erased.status == Status::kOk) logs_[root] = std::max(logs_[root], erased.version);
    } else if (root == hidden_key(name, "steps")) {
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
