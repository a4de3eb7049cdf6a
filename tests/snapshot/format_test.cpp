#include <gmock/gmock.h>

#include "base/guard.h"
#include "fake_job.h"
#include "snapshot/saved_store.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// A sample was saved by the first build that wrote its format.
class Format : public SnapshotTest, public testing::WithParamInterface<int> {
 protected:
  Format() {
    fs::copy(HOLDFAST_SOURCE_DIR "/tests/snapshot/format-" + std::to_string(GetParam()), path);
  }

  static Contents expected() {
    if (GetParam() == 1) return sample_contents(6);
    Contents contents = with_blocks(sample_contents(6), 1);
    contents["guarded" + std::string(kGuardSuffix)] = {7, "its range is that of another key"};
    return contents;
  }

  // Puts `bytes` in the place of `file`, and expects the snapshot to be refused by that name.
  void expect_refused(const fs::path& file, const std::string& bytes) {
    std::ofstream(file, std::ios::binary) << bytes;
    EXPECT_THAT(thrown([&] { contents_of(path); }), HasSubstr(file.native()));
  }
};
INSTANTIATE_TEST_SUITE_P(Stored, Format, testing::Values(1, 2));

// If this fails, the format has changed: raise kSnapshotFormat, and keep reading the old one.
TEST_P(Format, OpensTheCommittedSample) {
  EXPECT_TRUE(contents_of(path) == expected());
  EXPECT_TRUE(contents_by_calls(*open_saved_store(path)) == expected());
  EXPECT_EQ(read_manifest(path).generation, Generation{3});
}

TEST_P(Format, RefusesAnyChangedByteOrLengthByFileName) {
  for (const fs::path& file : fs::directory_iterator(path)) {
    const std::string good = tools::read_file(file);
    for (size_t place = 0; place < good.size(); place += place < 300 ? 1 : 4'001) {
      std::string changed = good;
      changed[place] ^= 0x04;
      expect_refused(file, changed);
      expect_refused(file, good.substr(0, place));
    }
    expect_refused(file, good + '\0');
    expect_refused(file, good + good.substr(12));
    std::ofstream(file, std::ios::binary) << good;
  }
}

TEST_P(Format, RefusesASwappedOrMissingFile) {
  const std::vector<SnapshotPart> parts = read_manifest(path).parts;
  const fs::path first = path / parts[0].name;
  expect_refused(first, tools::read_file(path / parts[1].name));
  remove(first);
  EXPECT_THAT(thrown([&] { contents_of(path); }), HasSubstr(first.native()));
}

TEST_P(Format, NamesAFormatThatItCannotRead) {
  std::string bytes = tools::read_file(path / kManifestName);
  bytes[8] = 3;
  expect_refused(path / kManifestName, bytes);
  EXPECT_THAT(thrown([&] { read_manifest(path); }), HasSubstr("has format 3"));
}

TEST_P(Format, RefusesAManifestThatPointsElsewhere) {
  SnapshotManifest manifest{.parts = {{.name = "range", .bytes = 13, .root_bytes = 1}}};
  (GetParam() == 1 ? manifest.parts[0].name : manifest.parts[0].packs.emplace_back().name) = "../x";
  write_manifest(root, manifest);
  EXPECT_THAT(thrown([&] { read_manifest(root); }), HasSubstr("outside the snapshot"));
}

}  // namespace
}  // namespace holdfast::core
