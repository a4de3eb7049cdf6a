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
    {"tools", {"api"}},
    {"harness", {"tools"}},
    {"sim", {"harness"}},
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

TEST(Layers, NoIncludePointsUpward) {
  std::vector<fs::path> folders{"include/holdfast", "tools", "harness", "sim"};
  for (const fs::path& folder : fs::directory_iterator(HOLDFAST_SOURCE_DIR "/src")) {
    folders.push_back("src" / folder.filename());
  }
  for (const fs::path& folder : folders) {
    const std::string layer = folder.filename();
    ASSERT_TRUE(kArrows.contains(layer)) << folder << " has no place among the layers";
    for (const auto& [file, header, is_ours] : includes_under(folder)) {
      EXPECT_TRUE(!is_ours || stands_on(layer, header.substr(0, header.find('/'))))
          << file << " includes " << header;
    }
  }
}

// The council and the detector are peers: the detector's accusations go to the council, and a seat
// runs one of the detector's checks.
TEST(Layers, NoIncludePointsUpwardWithinMembership) {
  const std::map<std::string, int> heights{{"view", 0},     {"context", 1},   {"council", 2},
                                           {"detector", 2}, {"lifecycle", 3}, {"membership", 4}};
  const auto height_of = [&](const fs::path& path, const fs::path& folder) {
    return heights.at(path.lexically_relative(folder).begin()->stem());
  };
  for (const auto& [file, header, is_ours] : includes_under("src/membership")) {
    if (!header.starts_with("membership/")) continue;
    EXPECT_LE(height_of(header, "membership"),
              height_of(file, HOLDFAST_SOURCE_DIR "/src/membership"))
        << file << " includes " << header;
  }
}

// Only the commands that test or measure the store may use the code that does so.
TEST(Layers, TheCommandsOfTheProductIncludeNoTestCode) {
  for (const auto& [file, header, is_ours] : includes_under("cli")) {
    const std::string name = file.stem();
    const std::set<std::string> testers{"bench", "chaos", "check", "demo", "sim"};
    if (testers.contains(name.substr(0, name.find('_')))) continue;
    EXPECT_FALSE(header.starts_with("harness/") || header.starts_with("sim/"))
        << file << " includes " << header;
  }
}

// The simulator can replay a seed only while these folders have no other source of events.
TEST(Layers, TheProtocolIncludesNoThreadsClocksOrSockets) {
  const std::set<std::string> forbidden{"thread",  "mutex",  "atomic",   "future",
                                        "ctime",   "time.h", "unistd.h", "condition_variable",
                                        "fstream", "cstdio", "iostream", "filesystem"};
  for (const char* folder : {"src/flow", "src/kademlia", "src/membership", "src/transfer",
                             "src/replication", "src/pacing", "src/peer"}) {
    for (const auto& [file, header, is_ours] : includes_under(folder)) {
      EXPECT_FALSE(forbidden.contains(header) || header.starts_with("sys/"))
          << file << " includes " << header;
    }
  }
}

}  // namespace
}  // namespace holdfast
