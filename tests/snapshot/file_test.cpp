// Files that something else has a hold on, or that are no files.
#include "snapshot/file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "command/system/files.h"
#include "node/directory/directory.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

// Takes a lease on a file, as a file server does for a client, and gives it up once it is wanted.
class Leased : public testing::Test {
 protected:
  void lease(const std::filesystem::path& path) {
    tools::Descriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
    ASSERT_EQ(fcntl(file.get(), F_SETSIG, SIGURG), 0);  // Which is ignored, unlike SIGIO.
    if (fcntl(file.get(), F_SETLEASE, F_WRLCK) != 0) GTEST_SKIP() << "no leases here";
    holder = std::jthread([file = std::move(file)](const std::stop_token& stop) {
      while (!stop.stop_requested() && fcntl(file.get(), F_GETLEASE) == F_WRLCK) {
        std::this_thread::sleep_for(1ms);
      }
    });
  }

  tools::ScratchDirectory scratch;
  std::jthread holder;
};

TEST_F(Leased, ASnapshotsFileIsWaitedFor) {
  tools::write_file(scratch.path() / "part", "abc");
  lease(scratch.path() / "part");
  std::string bytes(4, '.');
  EXPECT_EQ(File(scratch.path() / "part", File::Mode::kRead).read(bytes), 3);
}

TEST_F(Leased, AJobsRecordIsWaitedFor) {
  const Directory directory(scratch.path());
  directory.write(JobRecord{.host = "here"});
  lease(directory.job_path());
  EXPECT_EQ(directory.read_job().value_or(JobRecord{}).host, "here");
}

TEST(NoFile, AFifoBlocksNobody) {
  const tools::ScratchDirectory scratch;
  const Directory directory(scratch.path());
  ASSERT_EQ(mkfifo(directory.job_path().c_str(), 0600), 0);
  std::string bytes(4, '.');
  EXPECT_EQ(File(directory.job_path(), File::Mode::kRead).read(bytes), 0);
  EXPECT_FALSE(directory.read_job());
}

TEST(NoFile, NorDoesOneThatAWriterHoldsOpen) {
  const tools::ScratchDirectory scratch;
  const std::filesystem::path pipe = scratch.path() / "origin";
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  const tools::Descriptor writer(open(pipe.c_str(), O_RDWR | O_CLOEXEC));
  std::string bytes(4, '.');
  EXPECT_THROW(File(pipe, File::Mode::kRead).read(bytes), BrokenSnapshot);
}

}  // namespace
}  // namespace holdfast::core
