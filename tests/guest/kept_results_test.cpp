#include "node/guest/kept_results.h"

#include <gmock/gmock.h>

#include "node/guest/guest_writes.h"
#include "node/runtime/local_socket.h"

namespace holdfast::core {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ResultsOfAGuest : public testing::Test {
 protected:
  static constexpr uint64_t kAll = WriteIdGrant::kWrites - 1;

  ResultsOfAGuest() { guest_.take({}); }

  std::vector<Authorship> write(size_t count) {
    std::vector<Authorship> authors;
    while (authors.size() < count) {
      authors.push_back(guest_.name_next());
      kept_.note({.op = Op::kPut, .key = "key", .author = authors.back()}, layout_);
    }
    return authors;
  }
  void hear(const std::vector<Authorship>& authors) {
    for (const Authorship& author : authors) {
      if (const auto heard = guest_.release(author.id)) kept_.note(*heard);
    }
  }
  // The numbers below which results go, once the connection has ended.
  std::vector<uint64_t> released() {
    std::vector<uint64_t> numbers;
    for (const Call& call : kept_.take_releases()) numbers.push_back(call.author->released);
    return numbers;
  }

  const Layout layout_{uniform_sites(3, 1, 1), 3};
  const GuestMark mark_{random_number()};
  GuestWrites guest_;
  KeptResults kept_;
};

TEST_F(ResultsOfAGuest, ThatRunsOnStayUnlessItHasHeardThem) {
  const ExposedSocket held = mark_locally(local_name_of(mark_));
  kept_.note(mark_);
  hear(write(20));
  write(20);
  EXPECT_THAT(released(), ElementsAre(20));
}

TEST_F(ResultsOfAGuest, ThatIsInDoubtOfOneAllStay) {
  const std::vector<Authorship> authors = write(20);
  guest_.doubt(authors[3], "key");
  hear(authors);
  EXPECT_THAT(released(), IsEmpty());
}

TEST_F(ResultsOfAGuest, ThatHasExitedOnThisHostAllGo) {
  ExposedSocket held = mark_locally(local_name_of(mark_));
  kept_.note(mark_);
  write(20);
  held.close();
  EXPECT_THAT(released(), ElementsAre(kAll));
}

TEST_F(ResultsOfAGuest, WhoseNameWasNeverSeenHereStay) {
  kept_.note(mark_);
  write(20);
  EXPECT_THAT(released(), IsEmpty());
}

}  // namespace
}  // namespace holdfast::core
