#include <gmock/gmock.h>

#include "fake_job.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

const fs::path kSample = HOLDFAST_SOURCE_DIR "/tests/snapshot/format-1";

class Format : public SnapshotTest {
 protected:
  Format() { fs::copy(kSample, path); }

  // Puts `bytes` in the place of `file`, and expects the snapshot to be refused by that name.
  void expect_refused(const fs::path& file, const std::string& bytes) {
    std::ofstream(file, std::ios::binary) << bytes;
    EXPECT_THAT(thrown([&] { contents_of(path); }), HasSubstr(file.native()));
  }
};

// If this fails, the format has changed: raise kSnapshotFormat, and keep reading the old one.
TEST_F(Format, OpensTheCommittedSample) {
  EXPECT_TRUE(contents_of(kSample) == sample_contents(6));
  EXPECT_EQ(read_manifest(kSample).generation, Generation{3});
}

TEST_F(Format, RefusesAnyChangedByteOrLengthByFileName) {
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

TEST_F(Format, RefusesASwappedOrMissingFile) {
  const std::vector<SnapshotPart> parts = read_manifest(path).parts;
  const fs::path first = path / parts[0].name;
  expect_refused(first, tools::read_file(path / parts[1].name));
  remove(first);
  EXPECT_THAT(thrown([&] { contents_of(path); }), HasSubstr(first.native()));
}

TEST_F(Format, NamesAFormatThatItCannotRead) {
  std::string bytes = tools::read_file(path / kManifestName);
  bytes[8] = 2;
  expect_refused(path / kManifestName, bytes);
  EXPECT_THAT(thrown([&] { read_manifest(path); }), HasSubstr("has format 2"));
}

TEST_F(Format, RefusesAManifestThatPointsElsewhere) {
  SnapshotFileWriter file(root / kManifestName);
  file.add(SnapshotManifest{.parts = {{.name = "../other"}}});
  file.finish();
  EXPECT_THAT(thrown([&] { read_manifest(root); }), HasSubstr("outside the snapshot"));
}

}  // namespace
}  // namespace holdfast::core
