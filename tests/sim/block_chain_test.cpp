// The order in which a block passes through the followers.
#include <gtest/gtest.h>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

struct DetouredBytes : Observer {
  void on_send(const Process& /*from*/, Member /*to*/, const Envelope& envelope) override {
    const auto* forwarded = std::get_if<Forwarded>(&envelope.message);
    if (forwarded == nullptr) return;
    const auto* piece = std::get_if<Piece>(std::get_if<TransferMessage>(&forwarded->message));
    if (piece != nullptr) bytes += piece->bytes.size();
  }
  size_t bytes = 0;
};

struct ChainJob : Script {
  static Job slow_job() {
    Job launched = job(13, 4);
    launched.sites = uniform_sites(13, 1, 3);
    launched.model.node_bytes_per_second = 2.2e6;
    return launched;
  }
  ChainJob() : Script(slow_job()) { cluster.watch(detoured); }

  [[nodiscard]] const Members& holders_of(const std::string& key) const {
    return view().range(cluster.layout().range_of(key)).holders;
  }
  [[nodiscard]] std::string key_where(const std::function<bool(const Members&)>& fits) const {
    for (int number = 0; number < 200; ++number) {
      if (fits(holders_of(std::to_string(number)))) return std::to_string(number);
    }
    return {};
  }
  // If so, a cut between them gets one suspended.
  [[nodiscard]] bool leads(Member one, Member other) const {
    const auto has_both = [&](const Members& list) {
      return list.front() == one && contains(list, other);
    };
    return !key_where(has_both).empty();
  }
  Status store(Rank rank, const std::string& key, size_t bytes) {
    const Value value = Value::copy_of(std::string(bytes, ++letter));
    return finish(start(rank, {.op = Op::kPut, .key = key, .value = value})).status;
  }

  DetouredBytes detoured;
  char letter = 'a';
};

// A put takes 0.9 s, so it fails if any link has to carry its block twice.
TEST(BlockChain, AvoidsACutLinkThatHasADetourAlready) {
  ChainJob job;
  const std::string key = job.key_where([&](const Members& list) {
    return !job.leads(list[1], list[2]) && !job.leads(list[2], list[1]);
  });
  ASSERT_FALSE(key.empty());
  const Members holders = job.holders_of(key);
  Rank writer;
  while (contains(holders, job.view().member(writer))) writer = writer.next();

  job.faults.obstruct({holders[1].rank}, {holders[2].rank}, {}, kForGood);
  job.faults.obstruct({holders[2].rank}, {holders[1].rank}, {}, kForGood);
  const std::string across =
      job.key_where([&](const Members& list) { return list.front() == holders[2]; });
  for (int tries = 0; tries < 10 && job.count("detour_taken") == 0; ++tries) {
    job.store(holders[1].rank, across, 200'000);
    job.pass(500ms);
  }
  ASSERT_GT(job.count("detour_taken"), 0);
  job.pass(2s);

  job.store(writer, key, 2'000'000);
  job.pass(3s);
  job.detoured.bytes = 0;
  for (int puts = 0; puts < 3; ++puts) EXPECT_EQ(job.store(writer, key, 2'000'000), Status::kOk);
  EXPECT_EQ(job.detoured.bytes, 0);
  EXPECT_TRUE(job.view().suspended().empty());
}

}  // namespace
}  // namespace holdfast::sim
