// Keeps the code in the shape that docs/contributing/architecture.md draws.

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace holdfast {
namespace {

namespace fs = std::filesystem;

// From the bottom up. No layer includes a later one.
const std::vector<std::string> kLayers = {"holdfast", "base",   "wire",    "protocol", "node",
                                          "snapshot", "client", "command", "examples", "testing"};
// The layers that are divided into folders. Each of the others counts as one folder.
const std::set<std::string> kDividedLayers = {"protocol", "node", "client", "command", "testing"};

// The folders that each one stands on. It may include those, and whatever they may.
const std::map<std::string, std::vector<std::string>> kArrows = {
    {"holdfast", {}},
    {"base", {}},
    {"wire", {"base"}},
    {"storage", {"wire"}},
    {"kademlia", {"wire"}},
    {"flow", {"wire"}},
    {"membership", {"kademlia", "flow"}},
    {"transfer", {"flow"}},
    {"coding", {"transfer", "pacing"}},
    {"replication", {"coding"}},
    {"pacing", {"membership", "storage"}},
    {"peer", {"replication"}},
    {"runtime", {"flow"}},
    {"directory", {"runtime", "membership"}},
    {"bootstrap", {"directory"}},
    {"guest", {"bootstrap", "transfer"}},
    {"rank", {"guest", "peer"}},
    {"config", {"guest", "snapshot", "holdfast"}},
    {"snapshot", {"directory", "storage"}},
    {"recipes", {"membership"}},
    {"policy", {"rank", "config", "recipes"}},
    {"api", {"policy"}},
    {"system", {"runtime"}},
    {"launcher", {"system", "policy"}},
    {"status", {"system", "policy"}},
    {"batch", {"launcher"}},
    {"cli", {"batch", "status", "api"}},
    {"examples", {}},
    {"harness", {"launcher", "api"}},
    {"sim", {"harness"}},
    {"commands", {"sim", "cli", "examples"}},
};

bool stands_on(const std::string& upper, const std::string& lower) {
  return upper == lower || std::ranges::any_of(kArrows.at(upper), [&](const std::string& next) {
           return stands_on(next, lower);
         });
}

struct Include {
  fs::path file;
  std::string header;
  bool is_ours;
};

std::vector<Include> includes_under(const fs::path& folder) {
  constexpr std::string_view kDirective = "#include ";
  std::vector<Include> found;
  for (const fs::path& file : fs::recursive_directory_iterator(HOLDFAST_SOURCE_DIR / folder)) {
    std::ifstream text(file);
    for (std::string line; std::getline(text, line);) {
      if (!line.starts_with(kDirective)) continue;
      const size_t begin = kDirective.size() + 1;
      found.push_back({file, line.substr(begin, line.find_first_of("\">", begin) - begin),
                       line[kDirective.size()] == '"'});
    }
  }
  EXPECT_FALSE(found.empty()) << folder;
  return found;
}

struct Place {
  std::string layer;
  std::string folder;

  [[nodiscard]] auto height() const { return std::ranges::find(kLayers, layer) - kLayers.begin(); }
  [[nodiscard]] bool is_known() const {
    return height() < std::ssize(kLayers) && kArrows.contains(folder);
  }
};

// `path` is as an include would name it.
Place place_of(const fs::path& path) {
  const std::string layer = *path.begin();
  return {layer, kDividedLayers.contains(layer) ? std::next(path.begin())->string() : layer};
}

// Includes name the files of `folder` by their paths from `root`.
void expect_no_upward_includes(const fs::path& folder, const fs::path& root) {
  for (const auto& [file, header, is_ours] : includes_under(folder)) {
    const Place upper = place_of(file.lexically_relative(HOLDFAST_SOURCE_DIR / root));
    ASSERT_TRUE(upper.is_known()) << file << " has no place among the layers";
    if (!is_ours) continue;
    const Place lower = place_of(header);
    EXPECT_TRUE(lower.height() <= upper.height() && stands_on(upper.folder, lower.folder))
        << file << " includes " << header;
  }
}

TEST(Layers, NoIncludePointsUpward) {
  expect_no_upward_includes("include", "include");
  expect_no_upward_includes("src", "src");
  expect_no_upward_includes("testing", "");
}

// The council and the detector are peers: the detector's accusations go to the council, and a seat
// runs one of the detector's checks.
TEST(Layers, NoIncludePointsUpwardWithinMembership) {
  const std::map<std::string, int> heights{{"view", 0},     {"context", 1},   {"council", 2},
                                           {"detector", 2}, {"lifecycle", 3}, {"membership", 4}};
  const auto height_of = [&](const fs::path& path, const fs::path& folder) {
    return heights.at(path.lexically_relative(folder).begin()->stem());
  };
  for (const auto& [file, header, is_ours] : includes_under("src/protocol/membership")) {
    if (!header.starts_with("protocol/membership/")) continue;
    EXPECT_LE(height_of(header, "protocol/membership"),
              height_of(file, HOLDFAST_SOURCE_DIR "/src/protocol/membership"))
        << file << " includes " << header;
  }
}

// Only the commands that test or measure the store may use the code that does so.
TEST(Layers, TheCommandsOfTheProductIncludeNoTestCode) {
  for (const auto& [file, header, is_ours] : includes_under("src/command")) {
    EXPECT_FALSE(header.starts_with("testing/")) << file << " includes " << header;
  }
}

// The simulator can replay a seed only while the protocol has no other source of events.
TEST(Layers, TheProtocolIncludesNoThreadsClocksOrSockets) {
  const std::set<std::string> forbidden{"thread",  "mutex",  "atomic",   "future",
                                        "ctime",   "time.h", "unistd.h", "condition_variable",
                                        "fstream", "cstdio", "iostream", "filesystem"};
  for (const auto& [file, header, is_ours] : includes_under("src/protocol")) {
    // A node's ranks share a board in memory, and a process's tables share a counter.
    if (header == "atomic" && file.parent_path().filename() == "storage") continue;
    EXPECT_FALSE(forbidden.contains(header) || header.starts_with("sys/"))
        << file << " includes " << header;
  }
}

}  // namespace
}  // namespace holdfast
