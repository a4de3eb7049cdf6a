// A recipe that is repeated after Unknown, while its first write is still on its way.

#include <gtest/gtest.h>

#include <map>

#include "client/recipes/arrays.h"
#include "client/recipes/checkpoints.h"
#include "protocol/replication/decide.h"

namespace holdfast::core {
namespace {

// One table, in which a write can be delayed for as long as nobody has settled it.
class DelayingClient final : public Client {
 public:
  std::function<bool(const Call&)> delays;  // The next write for which this is true.
  bool can_settle = true;
  bool interrupts = false;  // Instead of reporting that write's outcome.

  void deliver() {
    if (delayed_) apply(*std::exchange(delayed_, std::nullopt));
  }

  std::unique_ptr<Flight> begin_flight() override { return std::make_unique<Calls>(*this); }
  std::vector<std::string> keys_with(const std::string& /*prefix*/) override { return {}; }
  CrewPtr held_crew(Epoch /*wanted*/) override { return crew_; }
  [[nodiscard]] std::optional<Member> member() const override { return Member{}; }
  [[nodiscard]] bool is_guest() const override { return false; }
  Time now() override { return {}; }
  uint64_t random() override { return ++last_version_; }

 private:
  static constexpr uint64_t kTicket = 7;

  struct Calls final : Flight {
    explicit Calls(DelayingClient& client) : client(client) {}
    void start(size_t index, std::vector<Call> calls) override {
      for (const Call& call : calls) arrived.emplace_back(index++, client.answer(call));
    }
    Arrivals collect(Duration /*timeout*/) override {
      if (client.delayed_ && std::exchange(client.interrupts, false)) throw std::exception();
      return drain();
    }
    Arrivals drain() override { return std::exchange(arrived, {}); }

    DelayingClient& client;
    Arrivals arrived;
  };

  Outcome answer(const Call& call) {
    if (call.op == Op::kSettle) {
      if (!can_settle) return {.status = Status::kUnknown, .ticket = call.argument};
      if (call.argument == kTicket) delayed_.reset();
      return {Status::kCancelled};
    }
    if (!is_write(call.op) || !delays || !delays(call)) return apply(call);
    delays = nullptr;
    delayed_ = call;
    return {.status = Status::kUnknown, .ticket = kTicket};
  }

  Outcome apply(const Call& call) {
    Outcome& stored = table_.try_emplace(call.key, Outcome{Status::kNotFound}).first->second;
    if (call.op == Op::kGet) return stored;
    Entry entry;
    decide({.op = call.op, .value = call.value, .argument = call.argument}, {stored.version},
           ++last_version_, entry);
    if (entry.effect == Effect::kErase) stored = {Status::kNotFound};
    if (entry.effect == Effect::kStore) stored = {.version = last_version_, .value = entry.value};
    return {entry.result.status, entry.result.version};
  }

  CrewPtr crew_ = std::make_shared<Crew>(*View::launch(
      std::make_shared<Layout>(std::vector<Site>{{"n", "d"}}, 1), std::vector<Address>(1)));
  std::map<std::string, Outcome> table_;
  std::optional<Call> delayed_;
  Version last_version_ = 0;
};

class LateRecipe : public testing::Test {
 protected:
  void put(char element) { put_array(client_, "a", {"u1", false, {1}}, &element); }
  void erase() { erase_array(client_, "a"); }
  char get() {
    char element = '-';
    get_array(client_, "a", {{}, {}, [&](const ArrayShape&) { return &element; }});
    return element;
  }
  void delay_next_write() {
    client_.delays = [](const Call&) { return true; };
  }

  DelayingClient client_;
};

TEST_F(LateRecipe, APutDoesNotLandOverALaterArray) {
  for (const bool is_interrupted : {false, true}) {
    delay_next_write();
    client_.interrupts = is_interrupted;
    EXPECT_ANY_THROW(put('1'));
    put('1');
    put('2');
    client_.deliver();
    EXPECT_EQ(get(), '2');
  }
}

// A conditional put would, as the key is absent again.
TEST_F(LateRecipe, APutDoesNotBringAnErasedArrayBack) {
  delay_next_write();
  EXPECT_THROW(put('1'), CallFailed);
  put('1');
  erase();
  client_.deliver();
  EXPECT_EQ(get(), '-');
}

TEST_F(LateRecipe, AnEraseDoesNotTakeALaterArray) {
  put('1');
  delay_next_write();
  EXPECT_THROW(erase(), CallFailed);
  erase();
  put('2');
  client_.deliver();
  EXPECT_EQ(get(), '2');
}

TEST_F(LateRecipe, ACheckpointsPartDoesNotLandOverALaterOne) {
  Checkpoints saved(client_, "model", 1, 1);
  const ArrayShape shape{"u1", false, {1}};
  client_.delays = [](const Call& call) { return call.op == Op::kPut; };
  EXPECT_THROW(saved.put(1, 0, shape, "1"), CallFailed);
  saved.put(1, 0, shape, "2");
  client_.deliver();
  char element = '-';
  saved.get(1, 0, {{}, {}, [&](const ArrayShape&) { return &element; }});
  EXPECT_EQ(element, '2');
}

TEST_F(LateRecipe, TheRepeatIsUnavailableUntilTheFirstTryIsSettled) {
  delay_next_write();
  EXPECT_THROW(put('1'), CallFailed);
  client_.can_settle = false;
  try {
    put('2');
    ADD_FAILURE() << "it went ahead";
  } catch (const CallFailed& failed) {
    EXPECT_EQ(failed.outcome.status, Status::kUnavailable);
  }
  client_.can_settle = true;
  EXPECT_EQ(get(), '-');
}

}  // namespace
}  // namespace holdfast::core
