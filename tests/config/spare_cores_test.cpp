#include "client/config/spare_cores.h"

#include <gmock/gmock.h>

namespace holdfast::core {
namespace {

Cores cgroup_with_a_gap() {
  Cores cores;
  for (const int core : {0, 1, 2, 3, 8, 9}) cores.add(core);
  return cores;
}

// The cores, or the error.
std::string cores_for(const std::string& text, const std::string& slurm_job = "") {
  try {
    const auto variable = [&](std::string_view name) {
      return name == kCoresVariable ? text : slurm_job;
    };
    return spare_cores(variable, cgroup_with_a_gap).text();
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
}

TEST(SpareCores, AreListedOrCountedFromTheEndOfThoseAllowed) {
  EXPECT_EQ(cores_for(""), "");
  EXPECT_EQ(cores_for("0"), "0");
  EXPECT_EQ(cores_for("9,1-2,2,8-8"), "1-2,8-9");
  EXPECT_EQ(cores_for("last:3"), "3,8-9");
  EXPECT_EQ(cores_for("last:6"), "0-3,8-9");
}

TEST(SpareCores, AnErrorNamesTheSettingAndTheCause) {
  using testing::HasSubstr;
  for (const char* text : {"x", "1,", ",", "-1", "1-", "1-2-3", " 1", "+1", "0x3", "1.5", "1024",
                           "99999999999", "last", "last:", "last:1,2", "last:-1"}) {
    EXPECT_THAT(cores_for(text), AllOf(HasSubstr(kCoresVariable), HasSubstr("such as"))) << text;
  }
  EXPECT_THAT(cores_for("3-1"), HasSubstr("lower end"));
  EXPECT_THAT(cores_for("last:0"), HasSubstr("at least one"));
  for (const char* text : {"3-4", "last:7"}) {
    EXPECT_THAT(cores_for(text),
                AllOf(HasSubstr("only the cores 0-3,8-9"), Not(HasSubstr("srun"))));
    EXPECT_THAT(cores_for(text, "17"), HasSubstr("sbatch --exclusive"));
  }
}

}  // namespace
}  // namespace holdfast::core
