#include "fake_job.h"

#include "protocol/membership/view/crew_image.h"
#include "protocol/membership/view/restoring.h"
#include "snapshot/part_reader.h"
#include "wire/listed_block.h"
#include "wire/view_image.h"

namespace holdfast::core {
namespace {

std::vector<Item> items_of(const Call& restore) {
  if (restore.argument != 0) return {{restore.key, restore.argument, restore.value}};
  EXPECT_FALSE(restore.value.large());
  return decode_value<std::vector<Item>>(restore.value).value();
}

}  // namespace

FakeJob::FakeJob(Contents contents) {
  set_contents(std::move(contents));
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

void FakeJob::set_contents(Contents contents) {
  const std::scoped_lock lock(mutex_);
  contents_ = std::move(contents);
  tables_ = {};
  for (auto row = contents_.begin(); row != contents_.end(); ++row) {
    tables_.at(Layout::range_of(row->first, kRanges).value)[Cursor::at(row->first)] = row;
  }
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
    case Op::kExportBlock:
      return {.value = Value::copy_of(contents_.at(std::string(call.value.bytes())).second)};
    case Op::kSnapshot:
      if (news.hear(call.key)) return news.answer();
      return hosts_.at(primary).answer({call.target}, kRanges, generation, call.key);
    case Op::kView:
      return {.value =
                  encode_value(ViewImage{.ranges = std::vector(kRanges, RangeState{generation}),
                                         .plan = plan,
                                         .last_save = last_save})};
    default:
      return {};
  }
}

Page FakeJob::export_page(const Call& call) const {
  const auto& table = tables_.at(call.target);
  Page page;
  auto row = table.lower_bound({call.argument, call.value.bytes()});
  for (; row != table.end() && page.items.size() < page_items; ++row) {
    const auto& [key, stored] = *row->second;
    Value value = Value::copy_of(stored.second);
    if (value.is_block()) value.set_digest(uint64_t{draw} << 32 | value.checksum());
    page.items.push_back({key, stored.first, as_listed(std::move(value))});
  }
  page.last = row == table.end();
  if (page.last) return page;
  page.next = row->first.position;
  page.next_key = row->first.key;
  return page;
}

Contents with_blocks(Contents contents, size_t count, uint32_t seed) {
  for (size_t block = 0; block < count; ++block) {
    std::string bytes = std::to_string(block) + " of " + std::to_string(seed);
    bytes.resize(kMostLoggedBytes + 1, '.');
    contents["block/" + std::to_string(block)] = {make_version({seed + 1}, block + 1), bytes};
  }
  return contents;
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

Contents contents_by_calls(Endpoint& saved, const std::string& prefix) {
  Contents contents;
  const size_t ranges = decode_value<CrewNews>(saved.run({Op::kCrew}).value).value().crew.size;
  for (uint32_t range = 0; range < ranges; ++range) {
    for (Page page; !page.last;) {
      const Call scan{Op::kScan, prefix, Value::copy_of(page.next_key), page.next, range};
      page = decode_value<Page>(saved.run(scan).value).value();
      for (const Item& item : page.items) {
        const Outcome got = saved.run({Op::kGet, item.key});
        EXPECT_EQ(got.version, item.version);
        EXPECT_TRUE(contents.try_emplace(item.key, got.version, got.value.bytes()).second);
      }
    }
  }
  return contents;
}

Contents contents_of(const std::filesystem::path& snapshot) {
  Contents contents;
  size_t keys = 0;
  for (const SnapshotPart& part : read_manifest(snapshot).parts) {
    for (const bool blocks : {false, true}) {
      read_part(snapshot, part, blocks, [&](std::vector<Item>&& items) {
        for (const Item& item : items)
          contents.try_emplace(item.key, item.version, item.value.bytes());
        keys += items.size();
      });
    }
  }
  EXPECT_EQ(contents.size(), keys) << "a key was saved twice";
  return contents;
}

}  // namespace holdfast::core
