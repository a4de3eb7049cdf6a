// Sources are compiled many at a time (cmake/Units.cmake), so their unnamed namespaces are one. A
// private name can then hide a header's from a later file, or win as an overload, and still
// compile.

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <regex>
#include <set>
#include <sstream>
#include <string>

namespace holdfast {
namespace {

namespace fs = std::filesystem;

enum class Linkage { kPrivate, kShared };

// What a file declares at namespace scope, each after its namespace. This relies on clang-format,
// which starts these declarations, and nothing inside them, in the first column.
std::set<std::string> declared_names(std::istream&& text, Linkage wanted) {
  static const std::regex kNamespace(R"(namespace ([\w:]+) \{)");
  static const std::regex kDecoration(R"(\[\[\w+\]\] |<[^<>]*>|decltype\(auto\))");
  static const std::regex kType(R"(^(?:class|struct|enum class|enum) (\w+)[ ;])");
  static const std::regex kFunctionOrValue(
      R"(^(?!using |namespace )\w[^(={[]*[ *&](\w+)(\(| =|\{|\[|;))");
  std::set<std::string> names;
  std::string outer;
  Linkage linkage = Linkage::kShared;
  for (std::string line; std::getline(text, line);) {
    std::smatch found;
    if (line == "namespace {" || line == "}  // namespace") {
      linkage = line == "namespace {" ? Linkage::kPrivate : Linkage::kShared;
    } else if (std::regex_match(line, found, kNamespace)) {
      outer = found[1];
    } else if (linkage == wanted && !line.starts_with(' ')) {
      while (std::regex_search(line, kDecoration)) line = std::regex_replace(line, kDecoration, "");
      if (std::regex_search(line, found, kType) ||
          std::regex_search(line, found, kFunctionOrValue)) {
        names.insert(outer + "::" + found[1].str());
      }
    }
  }
  return names;
}

TEST(PrivateNames, EveryKindOfDeclarationIsFound) {
  std::istringstream text(
      "namespace a::b {\nnamespace {\n"
      "constexpr auto kWait = seconds(3);\n"
      "const std::map<int, std::function<void(int)>> kTable{{1, f}};\n"
      "constexpr char kText[] = \"x\";\n"
      "using Alias = int;\n"
      "// A comment (with brackets).\n"
      "template <class T>\n"
      "[[nodiscard]] const T& pick(T x) {\n  int inner(x);\n}\n"
      "struct Row {\n  int field;\n};\n"
      "void Row::method() {}\n"
      "}  // namespace\n"
      "void visible() {}\n");
  EXPECT_THAT(declared_names(std::move(text), Linkage::kPrivate),
              testing::ElementsAre("a::b::Row", "a::b::kTable", "a::b::kText", "a::b::kWait",
                                   "a::b::pick"));
}

void expect_distinct_names(const std::vector<fs::path>& folders) {
  std::map<std::string, std::set<fs::path>> files;  // By extension.
  for (const fs::path& folder : folders) {
    for (const fs::path& file : fs::recursive_directory_iterator(HOLDFAST_SOURCE_DIR / folder)) {
      files[file.extension()].insert(file);
    }
  }
  std::map<std::string, fs::path> owners;
  for (const fs::path& header : files[".h"]) {
    for (const std::string& name : declared_names(std::ifstream(header), Linkage::kShared)) {
      owners.emplace(name, header);
    }
  }
  for (const fs::path& source : files[".cpp"]) {
    for (const std::string& name : declared_names(std::ifstream(source), Linkage::kPrivate)) {
      const auto [owner, is_new] = owners.emplace(name, source);
      EXPECT_TRUE(is_new) << name << " is in " << owner->second << " and " << source;
    }
  }
}

TEST(PrivateNames, NoneIsRepeatedAmongFilesThatMayBeCompiledTogether) {
  expect_distinct_names({"src", "testing", "bench", "bindings"});
  for (const auto& suite : fs::directory_iterator(HOLDFAST_SOURCE_DIR "/tests")) {
    if (suite.is_directory() && suite.path().filename() != "cases") expect_distinct_names({suite});
  }
}

}  // namespace
}  // namespace holdfast
