#include "fake_job.h"

#include "membership/view/restoring.h"
#include "wire/codec.h"
#include "wire/view_image.h"

namespace holdfast::core {
namespace {

std::vector<Item> items_of(const Call& restore) {
  if (restore.argument != 0) return {{restore.key, restore.argument, restore.value}};
  EXPECT_FALSE(restore.value.large());
  return decode_value<std::vector<Item>>(restore.value).value();
}

}  // namespace

FakeJob::FakeJob(Contents contents) : contents_(std::move(contents)) {
  for (SnapshotWriter& host : hosts_) host.start(*this);
}

void FakeJob::shutdown() {
  for (SnapshotWriter& host : hosts_) host.stop();
}

void FakeJob::run(std::span<Call> calls, std::span<Outcome> outcomes) {
  const std::scoped_lock lock(mutex_);
  for (size_t index = 0; index < calls.size(); ++index) {
    const Call call = std::exchange(calls[index], {});
    outcomes[index] = answer(call);
    if (amend) amend(call, outcomes[index]);
  }
}

void FakeJob::start(const CallSource& source, std::function<void(size_t, Outcome&&)> done) {
  const std::scoped_lock lock(mutex_);
  for (size_t index = 0; index < source.count; ++index) done(index, answer(source.copy(index)));
}

Contents FakeJob::contents() {
  const std::scoped_lock lock(mutex_);
  return contents_;
}

Outcome FakeJob::answer(const Call& call) {
  if (const auto outcome = intercept ? intercept(call) : std::nullopt) return *outcome;
  if (call.op == Op::kLoaded || random_() % 100 >= fault_percent) return apply(call);
  if (!is_write(call.op) || random_() % 3 == 0) return {Status::kUnavailable};
  if (random_() % 2 == 0) apply(call);
  return {Status::kUnknown};
}

Outcome FakeJob::apply(const Call& call) {
  switch (call.op) {
    case Op::kRestore:
      for (const Item& item : items_of(call)) {
        EXPECT_EQ(view->layout().range_of(item.key), view->layout().range_of(call.key));
        contents_[item.key] = {item.version, std::string(item.value.bytes())};
      }
      return {};
    case Op::kLoaded:
      if (const auto report = decode_value<LoadReport>(call.value)) {
        view = View::advance(view, {.loads = {*report}});
      }
      return {.value = encode_value(orders_for(caller, *view))};
    case Op::kExport:
      return {.value = encode_value(export_page(call))};
    case Op::kSnapshot:
      if (news.hear(call.key)) return {};
      return hosts_.at(primary).answer({call.target}, generation, call.key);
    case Op::kView:
      return {.value =
                  encode_value(ViewImage{.ranges = std::vector(kRanges, RangeState{generation}),
                                         .plan = plan,
                                         .last_save = last_save})};
    default:
      return {};
  }
}

// A key's position is its place in the map, which no test changes during a snapshot.
Page FakeJob::export_page(const Call& call) const {
  constexpr size_t kPageItems = 10;
  Page page{.next = call.argument};
  auto row = std::next(contents_.begin(), static_cast<ptrdiff_t>(call.argument));
  for (; row != contents_.end() && page.items.size() < kPageItems; ++row) {
    if (page.next++ % kRanges != call.target) continue;
    page.items.push_back({row->first, row->second.first, Value::copy_of(row->second.second)});
  }
  page.last = row == contents_.end();
  return page;
}

Contents sample_contents(size_t rows) {
  Contents contents{{"k", {1, ""}},
                    {std::string("\0\n\xff", 3), {make_version({2}, 9), std::string(3, '\0')}},
                    {"block", {make_version({1}, 300), std::string(kLargeValueBytes, 'b')}}};
  for (size_t row = 0; row < rows; ++row) {
    contents["task/" + std::to_string(row)] = {make_version({1}, row + 2),
                                               std::string(row % 50, 't')};
  }
  return contents;
}

Contents contents_of(const std::filesystem::path& snapshot) {
  Contents contents;
  size_t keys = 0;
  for (const SnapshotPart& part : read_manifest(snapshot).parts) {
    read_part(snapshot, part, [&](std::vector<Item>&& items) {
      for (const Item& item : items)
        contents.try_emplace(item.key, item.version, item.value.bytes());
      keys += items.size();
    });
  }
  EXPECT_EQ(contents.size(), keys) << "a key was saved twice";
  return contents;
}

}  // namespace holdfast::core
