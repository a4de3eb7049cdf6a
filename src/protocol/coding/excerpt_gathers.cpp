#include "protocol/coding/excerpt_gathers.h"

#include "base/checksum.h"
#include "wire/codec.h"

#include "base/digest.h"

namespace holdfast::core {
namespace {

// A large excerpt comes in pieces, a few at a time from each keeper. Small ones are paced by their
// callers' windows.
constexpr size_t kExcerptPieceBytes = kMostLoggedBytes;
constexpr size_t kBulkAsksInFlight = 2;
constexpr uint64_t kMostAskedBytes = uint64_t{64} << 20;
constexpr uint64_t kMemoryOfAsk = 512;
// Much longer than the wait for a keeper, so that few reads pay for finding its link still cut.
constexpr Duration kPassOverKeeperFor = seconds(10);

// The furthest position up to `end` for which the excerpt takes at most a piece from `begin` on.
uint32_t end_of_piece(const Excerpt& excerpt, uint32_t begin, uint32_t end, uint32_t size) {
  const uint64_t most = excerpt.bytes_before(begin, size) + kExcerptPieceBytes;
  if (excerpt.bytes_before(end, size) <= most) return end;
  while (end - begin > 1) {
    const uint32_t middle = begin + (end - begin) / 2;
    (excerpt.bytes_before(middle, size) <= most ? begin : end) = middle;
  }
  return begin;
}

uint32_t start_of_row(const Head& head, uint32_t row) {
  return std::min(row * head.fragment_bytes(), head.size);
}

}  // namespace

void ExcerptGathers::Joining::end(bool is_whole) {
  if (!done) return;
  Value bytes = std::move(room);
  if (is_whole) bytes.set_digest(draw_digest(checksum_of(bytes.bytes())));
  std::exchange(done, {})(is_whole ? std::optional(std::move(bytes)) : std::nullopt);
}

bool ExcerptGathers::can_gather(const Head& head, RowSet confirmed, const Excerpt& excerpt) const {
  const RowSet out_of_reach = head.rows_where([&](uint32_t row) {
    const Member keeper = head.rows[row].keeper;
    const bool is_usable =
        confirmed.has(row) && parts_.context.view->is_up(keeper) && !passed_over_.contains(keeper);
    return !is_usable && row < head.data_rows &&
           excerpt.bytes_before(start_of_row(head, row), head.size) <
               excerpt.bytes_before(start_of_row(head, row + 1), head.size);
  });
  const bool is_hollow = head.kept < head.fragment_bytes();
  return out_of_reach.size() == 0 && !is_hollow;
}

void ExcerptGathers::begin(const Head& head, Wanted&& wanted) {
  const size_t size = wanted.room.size();
  const auto joining = std::make_shared<Joining>(Joining{std::move(wanted), size});
  joining->half_time = parts_.context.now + (joining->expires - parts_.context.now) / 2;
  if (asked_bytes_ > kMostAskedBytes) return joining->end(/*is_whole=*/false);
  const Excerpt& excerpt = joining->excerpt;
  CutFragment cut{.excerpt = encode_value(excerpt),
                  .block_bytes = head.size,
                  .is_bulk = size >= kLargeValueBytes};
  for (uint32_t row = 0; row < head.data_rows; ++row) {
    cut.name = {head.name, static_cast<uint8_t>(row)};
    for (const uint32_t row_end = start_of_row(head, row + 1); cut.end < row_end;) {
      cut.begin = std::exchange(cut.end, end_of_piece(excerpt, cut.end, row_end, head.size));
      const size_t place = excerpt.bytes_before(cut.begin, head.size);
      const size_t bytes = excerpt.bytes_before(cut.end, head.size) - place;
      if (bytes > 0) add(head.rows[row].keeper, {joining, cut, place, bytes});
    }
  }
  parts_.has_news = true;  // For the tick, which says when the keepers are late.
}

void ExcerptGathers::add(Member keeper, Ask&& ask) {
  const LineId id{keeper, ask.message.is_bulk};
  Line& line = lines_[id];
  if (line.asks.empty()) line.moved_at = parts_.context.awake();
  ask.message.number = ++last_number_;
  asked_bytes_ += kMemoryOfAsk + ask.bytes;
  line.asks.push_back(std::move(ask));
  send_next(id, line);
}

ExcerptGathers::Ask ExcerptGathers::take(Line& line, size_t index) {
  Ask ask = std::move(line.asks[index]);
  line.asks.erase(line.asks.begin() + static_cast<ptrdiff_t>(index));
  line.sent -= index < line.sent ? 1 : 0;
  asked_bytes_ -= kMemoryOfAsk + ask.bytes;
  return ask;
}

void ExcerptGathers::send_next(const LineId& id, Line& line) {
  const auto [keeper, is_bulk] = id;
  while (line.sent < line.asks.size() && (!is_bulk || line.sent < kBulkAsksInFlight)) {
    const Joining& joining = *line.asks[line.sent].joining;
    if (joining.done && parts_.context.now < joining.expires) {
      parts_.send(keeper, line.asks[line.sent++].message);
    } else {
      take(line, line.sent).joining->end(/*is_whole=*/false);
    }
  }
}

void ExcerptGathers::on(Member from, const CutFragment& ask) {
  FragmentExcerpt answer{ask.number, ask.is_bulk};
  const Value* fragment = keeper_.find(ask.name);
  const std::optional<Excerpt> excerpt = Excerpt::asked_by(ask.excerpt);
  const uint64_t start = fragment != nullptr ? ask.name.row * fragment->size() : 0;
  if (fragment != nullptr && excerpt && start <= ask.begin && ask.begin <= ask.end &&
      ask.end <= std::min<uint64_t>(start + fragment->bytes().size(), ask.block_bytes)) {
    const std::string_view piece = fragment->bytes().substr(ask.begin - start, ask.end - ask.begin);
    const Value bytes = Value::or_refused(
        piece.size(), [&] { return excerpt->cut(piece, ask.begin, ask.block_bytes); });
    if (!bytes.is_refused() &&
        excerpt->is_intact_in(*fragment, start, ask.begin, ask.end, ask.block_bytes)) {
      answer.bytes = bytes;
    }
  }
  parts_.send(from, std::move(answer));
}

void ExcerptGathers::on(Member from, const FragmentExcerpt& answer) {
  const auto found = lines_.find({from, answer.is_bulk});
  if (found == lines_.end() || found->second.sent == 0) return;
  Line& line = found->second;
  const Ask& next = line.asks.front();
  if (answer.number < next.message.number) return;  // That ask was given up.
  if (answer.number > next.message.number || answer.bytes.bytes().size() != next.bytes) {
    return give_up(from, line);
  }
  const Ask ask = take(line, 0);
  line.moved_at = parts_.context.awake();
  // The reader needs as long again. Its repeat would start from nothing here, but a gather goes on.
  if (answer.is_bulk && parts_.context.now > ask.joining->half_time) pass_over(from);
  if (Joining& joining = *ask.joining; joining.done) {
    answer.bytes.bytes().copy(&joining.room.writable()[ask.place], ask.bytes);
    joining.missing_bytes -= ask.bytes;
    if (joining.missing_bytes == 0) joining.end(/*is_whole=*/true);
  }
  send_next(found->first, line);
}

void ExcerptGathers::pass_over(Member keeper) {
  parts_.context.count("keeper_gave_no_excerpt");
  passed_over_[keeper] = parts_.context.now + kPassOverKeeperFor;
}

void ExcerptGathers::give_up(Member keeper, Line& line) {
  if (line.asks.empty()) return;
  pass_over(keeper);
  while (!line.asks.empty()) take(line, 0).joining->end(/*is_whole=*/false);
}

void ExcerptGathers::on_link_lost(Member peer) {
  for (auto& [id, line] : lines_) {
    if (id.first == peer) give_up(peer, line);
  }
}

Time ExcerptGathers::tick() {
  const Context& context = parts_.context;
  Time due = kNever;
  for (auto& [id, line] : lines_) {
    const Duration left = line.moved_at + kHoldUp + context.slack() - context.awake();
    if (left <= Duration{} || !context.view->is_up(id.first)) give_up(id.first, line);
    if (!line.asks.empty()) due = std::min(due, context.now + left);
  }
  std::erase_if(lines_, [](const auto& each) { return each.second.asks.empty(); });
  std::erase_if(passed_over_, [&](const auto& each) { return context.now >= each.second; });
  return due;
}

}  // namespace holdfast::core
