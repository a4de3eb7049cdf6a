#include "protocol/replication/learner.h"

namespace holdfast::core {
namespace {

constexpr size_t kManifestRows = 2048;
constexpr size_t kManifestKeyBytes = size_t{256} << 10;
// A manifest that covers more bytes than this is likely to be cut short, and sent again.
constexpr size_t kManifestCoversBytes = size_t{64} << 20;

uint64_t manifest_bytes(const auto& rows) {
  uint64_t bytes = 0;
  for (const auto& each : rows) bytes += each.key.size() + sizeof each.version;
  return bytes;
}

bool floor_needs_a_copy(const View& view, RangeId range) {
  Members staying;
  for (const Member holder : view.range(range).holders) {
    if (view.is_up(holder) && !view.is_leaving(holder.rank)) staying.push_back(holder);
  }
  return !view.meets_floor(staying);
}

// Whether the range belongs on the rank while all ranks are up.
bool is_home_of(const View& view, RangeId range, Rank rank) {
  return std::ranges::count(view.placement(range, [](Rank) { return true; }), rank) > 0;
}

}  // namespace

uint64_t repair_bytes(const CopyAsk& ask) { return manifest_bytes(ask.manifest); }

uint64_t repair_bytes(const CopyPage& page) {
  uint64_t bytes = manifest_bytes(page.drop);
  for (const Item& item : page.items) bytes += item.key.size() + item.value.size();
  for (const OriginImage& record : page.records) bytes += encoded_size(record);
  return bytes;
}

Learner::Learner(const Services& services, Replica& replica, Member primary, const CopyStart& start)
    : services_(services),
      replica_(replica),
      primary_(primary),
      whole_bytes_(start.memory_bytes),
      had_bytes_(replica.memory_bytes()),
      is_home_(is_home_of(*services.context.view, start.term.range, services.context.self.rank)),
      is_log_only_(start.is_log_only),
      first_(start.first),
      own_first_(services.own_first(start.term.range)),
      ask_{start.term, start.copy, first_ == kWholeLog ? CopyStep::kRows : CopyStep::kChanges},
      ask_at_(services.context.now),
      is_urgent_(start.is_urgent),
      contends_from_(services.context.now) {
  if (ask_.step == CopyStep::kRows) prepare_ask({});
  services_.repair.learners.push_back(this);
  give_up_if_over();
}

Learner::~Learner() { std::erase(services_.repair.learners, this); }

void Learner::prepare_ask(std::string from) {
  ask_.from = std::move(from);
  ask_.to.clear();
  auto& manifest = ask_.manifest;
  manifest.clear();
  size_t key_bytes = 0;
  size_t covered = 0;
  replica_.table.walk(Cursor::at(ask_.from), [&](uint64_t /*position*/, const Row& row) {
    if (manifest.size() >= kManifestRows || key_bytes >= kManifestKeyBytes ||
        covered >= kManifestCoversBytes) {
      ask_.to = row.key();
      return false;
    }
    manifest.push_back({std::string(row.key()), row.version(), row.stripe()});
    key_bytes += row.key().size();
    covered += row.value_size();
    return true;
  });
}

uint64_t Learner::bytes_to_come() const {
  if (is_log_only_) return 0;
  // Any other rank that joins without the rows will be sent them next.
  if (first_ == kWholeLog ? ask_.step != CopyStep::kRows : has_given_up()) return 0;
  return whole_bytes_ - std::min(whole_bytes_, replica_.memory_bytes());
}

void Learner::give_up_if_over() {
  if (!is_copying() || is_log_only_) return;
  // Giving up a copy that adds nothing would save nothing. Two tables with the same rows may differ
  // a little in size.
  if (std::max(whole_bytes_, replica_.memory_bytes()) <= had_bytes_ + had_bytes_ / 16) return;
  // A failure starts many copies at once, and each must count on the others' room being taken.
  const uint64_t used = services_.memory_bytes();
  uint64_t needed = used;
  for (const Learner* learner : services_.repair.learners) needed += learner->bytes_to_come();
  // A range that cannot serve cannot be erased from either, so no room would ever come free. Its
  // new members may overdraw the budget: an outage for good is worse.
  const Context& context = services_.context;
  const bool may_overdraw =
      !context.view->serves(ask_.term.range) || context.view->is_filling(ask_.term.range);
  const uint64_t budget = context.settings.memory_budget * (may_overdraw ? kOverdraft : 1);
  const uint64_t most = services_.obtainable(budget, used);
  // A copy that the floor does not need stops where writes would be refused. But a full store has
  // overshot that, and a rank must be able to take back its own part of it.
  const uint64_t ordinary = is_home_ ? (for_user_data(most) + most) / 2 : for_user_data(most);
  if (needed > (floor_needs_a_copy(*context.view, ask_.term.range) ? most : ordinary)) give_up();
}

void Learner::give_up() {
  if (!is_copying()) return;
  services_.context.count("learner_full");
  ask_ = {ask_.term, ask_.copy, CopyStep::kFull};
  ask_at_ = services_.context.now;
}

void Learner::on(CopyPage&& page) {
  if (!is_copying() || std::tie(page.copy, page.step, page.from, page.first) !=
                           std::tie(ask_.copy, ask_.step, ask_.from, ask_.first)) {
    return;
  }
  const bool is_starved = services_.spare_memory().bytes == 0 && !page.items.empty();
  if (is_starved || std::ranges::any_of(page.items, &Value::is_refused, &Item::value)) {
    return give_up();
  }
  const Context& context = services_.context;
  for (const Fingerprint& fingerprint : page.drop) drop(fingerprint);
  for (const Item& item : page.items) {
    if (log_decides(item.key)) {
      context.count("copy_overtaken_by_log");
    } else {
      replica_.cuts.before_copy(item.key, item.version, replica_.table);
      replica_.table.store(item.key, item.version, item.value);
    }
  }
  if (first_ != kWholeLog) note_recent(page);
  for (const OriginImage& record : page.records) replica_.records.add_earlier(record);

  const uint64_t bytes = repair_bytes(page);
  context.stats.repair_bytes_received += bytes;
  context.precedence.on_copied(bytes, context.now);
  is_urgent_ = page.is_urgent;
  contends_from_ = context.now + (page.is_at_rate ? kWayBack : Duration{});
  ask_at_ = context.now;
  asks_ = 0;
  written_.clear();
  if (page.step == CopyStep::kRows && !page.to.empty()) {
    prepare_ask(std::move(page.to));
  } else {
    const bool is_last = page.step == CopyStep::kChanges && page.next == 0 && page.to.empty();
    ask_ = {.term = ask_.term,
            .copy = ask_.copy,
            .step = is_last ? CopyStep::kDone : CopyStep::kChanges,
            .from = std::move(page.to),
            .first = page.next};
  }
  give_up_if_over();
}

bool Learner::log_decides(const std::string& key) const {
  return written_.contains(key) || (replica_.recent && replica_.recent->has(key, own_first_));
}

void Learner::note_recent(const CopyPage& page) {
  if (!replica_.recent) return;
  for (const Fingerprint& erased : page.drop) replica_.recent->note(erased.key, first_);
  for (const Item& item : page.items) replica_.recent->note(item.key, first_);
}

void Learner::drop(const Fingerprint& fingerprint) {
  const auto& [key, version] = fingerprint;
  const std::optional<Row> row = replica_.table.find(key);
  const bool is_meant = row && (version == Fingerprint::kAnyVersion || row->version() == version);
  if (!is_meant || log_decides(key)) return;
  replica_.cuts.before_copy(key, std::nullopt, replica_.table);
  replica_.table.erase(key);
}

void Learner::on_commit(const Entry& entry) {
  if (is_copying()) for_each_key(entry, [&](const std::string& key) { written_.insert(key); });
}

void Learner::on_link_lost(Member peer) {
  if (peer == primary_) on_page_lost();
}

void Learner::on_page_lost() {
  ask_.follows_loss = true;
  asks_ = 0;  // They are not waiting in a queue.
  ask_at_ = std::min(ask_at_, services_.context.now + kSetbackPause);
}

Time Learner::tick() {
  const Context& context = services_.context;
  if (context.now >= ask_at_) {
    context.stats.repair_bytes_sent += repair_bytes(ask_);
    context.send(primary_, ask_);
    ask_.follows_loss = false;
    ask_at_ = context.now + wait_before_repeat(is_copying() ? asks_++ : 0);
  }
  // A primary that has sent nothing for so long is cut off, or has other things to send.
  const bool contends =
      context.now >= contends_from_ && context.now < contends_from_ + kLongestPage;
  claim_.set(need_of(is_copying() && contends, is_urgent_));
  return ask_at_;
}

}  // namespace holdfast::core
