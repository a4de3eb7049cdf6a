#include "protocol/storage/board.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

namespace holdfast::core {
namespace {

class Boards : public testing::Test {
 protected:
  static constexpr Term kTerm{{0}, {7}};

  static Outcome answer_of(Version version) {
    return {.version = version,
            .value = Value::copy_of(std::string(version % 600, static_cast<char>(version)))};
  }

  std::vector<std::byte> memory{Board::kLeastBytes};
  Board owner{memory};
  const Board mate{memory};
};

TEST_F(Boards, ConfirmOnlyThePostedTermAndEraOfALiveOwner) {
  const Era era{1, 5};
  owner.post(era);
  owner.post(kTerm);
  EXPECT_FALSE(mate.confirms(kTerm, era));
  owner.life() = 1;
  EXPECT_TRUE(mate.confirms(kTerm, era));
  EXPECT_FALSE(mate.confirms(kTerm, {1, 6}));
  EXPECT_FALSE(mate.confirms({{1}, kTerm.generation}, era));

  const Term next{kTerm.range, kTerm.generation.next()};
  owner.post(next);
  EXPECT_FALSE(mate.confirms(kTerm, era));
  EXPECT_TRUE(mate.confirms(next, era));
  owner.withdraw(kTerm.range);
  EXPECT_FALSE(mate.confirms(next, era));
}

TEST_F(Boards, AnAnswerOfAnotherTermIsNotFound) {
  owner.publish(kTerm, "key", answer_of(1));
  EXPECT_TRUE(mate.find(kTerm, "key"));
  EXPECT_FALSE(mate.find({kTerm.range, kTerm.generation.next()}, "key"));
}

TEST_F(Boards, HaveAKeysLastAnswerOrNone) {
  std::minstd_rand random(1);
  std::map<std::string, Version> last;
  size_t found = 0;
  for (Version version = 1; version < 100'000; ++version) {
    const std::string key = std::to_string(random() % 50);
    last[key] = version;
    if (version % 10 == 0) {
      owner.forget(key);
    } else if (version % 10 == 1) {
      owner.publish(kTerm, key, {.value = Value::copy_of(std::string(1000, 'x'))});
    } else {
      owner.publish(kTerm, key, answer_of(version));
      ASSERT_TRUE(mate.find(kTerm, key));
    }
    const std::string other = std::to_string(random() % 50);
    if (const std::optional<Outcome> answer = mate.find(kTerm, other)) {
      ++found;
      ASSERT_EQ(answer->version, last[other]);
    }
  }
  EXPECT_GT(found, 10'000);
}

TEST_F(Boards, AReaderThatRacesTheOwnerSeesNoTornOrOldAnswer) {
  constexpr Version kLast = 50'000;
  std::atomic<Version> published = 0;
  const std::jthread writer([&] {
    for (Version version = 1; version <= kLast; published = version++) {
      owner.publish(kTerm, "key", answer_of(version));
    }
  });
  for (Version seen = 0; seen < kLast;) {
    const Version least = std::max(seen, published.load());
    const std::optional<Outcome> answer = mate.find(kTerm, "key");
    if (!answer) continue;
    seen = answer->version;
    ASSERT_GE(seen, least);
    ASSERT_EQ(answer->value.bytes(), answer_of(seen).value.bytes());
  }
}

}  // namespace
}  // namespace holdfast::core
