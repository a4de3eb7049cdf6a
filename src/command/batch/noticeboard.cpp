#include "command/batch/noticeboard.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "base/checksum.h"
#include "command/system/files.h"
#include "node/directory/event_log.h"
#include "node/runtime/address.h"

namespace holdfast::tools {

namespace fs = std::filesystem;

fs::path output_path(const fs::path& directory, Ending process) {
  return directory /
         fmt::format("{}-{}.out", process.is_member ? "member" : "rank", process.number);
}

fs::path board_path(const fs::path& directory, std::string_view run_name, uint32_t number) {
  return directory / fmt::format("launch-{}-{}", run_name, number);
}

bool Noticeboard::create(const Orders& orders) const {
  if (!fs::create_directory(path_)) return false;
  // It says what the tasks run, so no other user may write here.
  fs::permissions(path_, fs::perms::owner_all);
  for (const char* folder : {"nodes", "exits", "endings"}) fs::create_directory(path_ / folder);
  replace("orders", core::encode(orders));
  return true;
}

std::string Noticeboard::contents_of(const std::string& name) const {
  // Opening the folder gets past an NFS client's memory of a name that was missing.
  std::error_code ignored;
  const fs::directory_iterator afresh((path_ / name).parent_path(), ignored);
  try {
    return read_file(path_ / name);
  } catch (const std::system_error&) {
    return {};
  }
}

void Noticeboard::replace(const std::string& name, std::string_view bytes) const {
  replace_file(path_ / name, bytes);
}

void Noticeboard::post(const Roster& roster) const {
  try {
    replace("roster", core::encode(roster));
  } catch (const std::system_error&) {
    std::error_code ignored;
    last_write_time(path_ / "roster", fs::file_time_type::clock::now(), ignored);
    throw;
  }
}

fs::file_time_type Noticeboard::roster_touched() const {
  std::error_code ignored;
  return last_write_time(path_ / "roster", ignored);
}

// The name says it all, so one listing gives every code.
fs::path Noticeboard::exit_path(Ending ending, uint32_t exit_code) const {
  return path_ / fmt::format("exits/{}.{}.{}.{}", ending.is_member ? "member" : "rank",
                             ending.number, ending.run, exit_code);
}

void Noticeboard::post(Ending ending, uint32_t exit_code) const {
  write_file(exit_path(ending, exit_code), "");
}

// Most ranks have heard the same. The name ends in a hash of that, so few files need be read.
void Noticeboard::post_success(Ending ending, const std::vector<core::StoreReport>& stores) const {
  if (stores.empty()) return post(ending, 0);
  const std::string bytes = core::encode(stores);
  replace(
      fmt::format("exits/{}.{:x}", exit_path(ending, 0).filename().native(), core::hash_of(bytes)),
      bytes);
}

std::vector<core::StoreReport> Noticeboard::stores_of_ended_ranks() const {
  const std::vector<PostedExit> all = exits();
  if (all.empty()) throw std::runtime_error("the ranks' exit codes have been removed");
  std::set<fs::path> hashes;
  std::vector<core::StoreReport> stores;
  for (const auto& [ending, code, path] : all) {
    if (path == exit_path(ending, code) || !hashes.insert(path.extension()).second) continue;
    const auto heard = core::decode<std::vector<core::StoreReport>>(read_file(path));
    if (!heard) throw std::runtime_error(fmt::format("{:?} is damaged", path.native()));
    stores.insert(stores.end(), heard->begin(), heard->end());
  }
  return stores;
}

void Noticeboard::withdraw(const std::set<Ending>& endings) const {
  for (const PostedExit& exit : exits()) {
    if (endings.contains(exit.ending)) fs::remove(exit.path);
  }
}

std::map<Ending, uint32_t> Noticeboard::exit_codes() const {
  std::map<Ending, uint32_t> codes;
  for (const auto& [ending, code, path] : exits()) {
    codes[ending] = std::min(codes.try_emplace(ending, code).first->second, code);
  }
  return codes;
}

std::vector<Noticeboard::PostedExit> Noticeboard::exits() const {
  std::vector<PostedExit> codes;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_ / "exits")) {
    const std::vector<std::string> words = absl::StrSplit(entry.path().filename().string(), '.');
    Ending ending{words[0] == "member"};
    uint32_t code = 0;
    // A draft has one more.
    if ((words.size() == 4 || words.size() == 5) && absl::SimpleAtoi(words[1], &ending.number) &&
        absl::SimpleAtoi(words[2], &ending.run) && absl::SimpleAtoi(words[3], &code)) {
      codes.push_back({ending, code, entry.path()});
    }
  }
  return codes;
}

bool Noticeboard::raise(const std::string& flag) const {
  try {
    create_file(path_ / flag);
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

void Noticeboard::lower(const std::string& flag) const {
  std::error_code ignored;
  remove(path_ / flag, ignored);
}

bool Noticeboard::is_raised(const std::string& flag) const { return exists_afresh(path_ / flag); }

void Noticeboard::touch(const std::string& flag) const {
  utimensat(AT_FDCWD, (path_ / flag).c_str(), nullptr, 0);
}

// The file is opened, as NFS shows its latest time only then.
std::optional<fs::file_time_type> Noticeboard::touched(const std::string& flag) const {
  const std::ifstream afresh(path_ / flag);
  std::error_code error;
  const fs::file_time_type time = last_write_time(path_ / flag, error);
  return error ? std::nullopt : std::optional(time);
}

void Noticeboard::announce(std::string_view text) const {
  const std::string node = core::host_name();
  const std::string line = core::EventLog(job_directory(), "launch", node).add(text);
  std::ofstream(job_directory() / "launch.out", std::ios::app) << "holdfast: " + line + '\n';
}

}  // namespace holdfast::tools
