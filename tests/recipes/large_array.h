#pragma once

#include <gmock/gmock.h>

#include "base/guard.h"
#include "client/recipes/arrays.h"
#include "client/recipes/upload_sweep.h"
#include "tests/recipes/fake_job.h"

namespace holdfast::core {

// An array of three chunks under the key "a", its writer, and another process.
class LargeArray : public testing::Test {
 protected:
  using Fault = FakeProcess::Fault;

  static constexpr uint64_t kBytes = ArrayHead::kMostInlineBytes + 1;
  static constexpr size_t kChunks = 3;

  static Status put(Client& client, char element) {
    const std::string elements(kBytes, element);
    return status_of([&] { put_array(client, "a", {"u1", false, {kBytes}}, elements.data()); });
  }
  static Status erase(Client& client) {
    return status_of([&] { erase_array(client, "a"); });
  }
  char get() {
    char last = '-';
    const AxisSlice slice{AxisSlice::Kind::kIndex, -1};
    get_array(other_, "a", {{&slice, 1}, {}, [&](const ArrayShape&) { return &last; }});
    return last;
  }
  static bool is_commit(const Call& call) { return call.op == Op::kPutGuarded; }
  static bool is_chunk(const Call& call) { return call.key.find("chunk/") != std::string::npos; }
  void run(UploadSweep& sweep) {
    std::vector<UploadKey> found;
    for (const auto& [key, stored] : job_.table) {
      found.push_back({key, stored.version, key == guard_of("a") ? head().version : 0});
    }
    sweep.run(found, *job_.crew);
  }
  void collect(Duration patience = UploadSweep::kPatience) {
    UploadSweep sweep(other_, patience);
    run(sweep);
  }
  Outcome head() { return job_.apply({Op::kGet, "a"}); }
  // How many chunks are stored of those that the head names, or all if it names none.
  size_t chunks_of_head() {
    const uint64_t named = ArrayHead::upload_in(head().value.bytes());
    return named == 0 ? kChunks : job_.keys_with(fmt::format("chunk/{:x}/", named)).size();
  }
  void erase_prefix() {
    ArrayRemains remains;
    for (const std::string& key : job_.keys_with("")) {
      if (key[0] == 'a' && !remains.take(key)) job_.apply({Op::kErase, key});
    }
    remains.free(other_);
  }
  void kill_guest_at_commit() {
    FakeProcess guest(job_);
    guest.before_call = [is_dead = false](const Call& call) mutable {
      if (is_dead) return Fault::kUnavailable;
      is_dead = is_commit(call);
      return is_dead ? Fault::kUnknownAndNotDone : Fault::kNone;
    };
    EXPECT_EQ(put(guest, 'a'), Status::kUnknown);
  }
  // The writer's commit arrives after its chunks were freed. `then` runs before each later call.
  Status put_with_late_commit(const std::function<Fault(int calls)>& then) {
    writer_.before_call = [&, calls = -1](const Call& call) mutable {
      if (calls >= 0) return then(calls++);
      if (!is_commit(call)) return Fault::kNone;
      calls = 0;
      collect({});
      erase_prefix();
      EXPECT_THAT(job_.keys_with("chunk/"), testing::IsEmpty());
      return Fault::kNone;
    };
    const Status status = put(writer_, 'a');
    writer_.before_call = nullptr;
    return status;
  }

  FakeJob job_;
  FakeProcess writer_{job_, Member{{1}}};
  FakeProcess other_{job_, Member{{0}}};
};

}  // namespace holdfast::core
