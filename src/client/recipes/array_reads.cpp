// Reads arrays and their slices. Only the selected bytes are asked for; see journal/slices.md.
#include <fmt/format.h>

#include "client/recipes/arrays.h"
#include "client/recipes/patient_gets.h"
#include "client/recipes/uploads.h"

namespace holdfast::core {
namespace {

constexpr uint32_t kMostReadTries = 32;
// For slices that take little of each chunk.
constexpr size_t kWidestChunkWindow = 32;
// A slice asks for so many excerpts, and then for the whole value, which needs no shape.
constexpr int kMostShapeGuesses = 3;

Selection selection_for(const ArrayRead& read, const ArrayShape& stored) {
  Selection selection(stored, read.slices, read.as_column_major.value_or(stored.is_column_major));
  if (read.runs != nullptr) selection.keep_only(*read.runs);
  return selection;
}

// What the slices and the head take of a value, if it has this head and holds the elements.
std::optional<Excerpt> excerpt_with_head(const std::optional<ArrayHead>& head,
                                         const ArrayRead& read) {
  if (!head || head->upload != 0) return std::nullopt;
  try {
    Excerpt excerpt = selection_for(read, head->shape).excerpt();
    excerpt.tail_bytes = head->with({}).size();
    return excerpt;
  } catch (const std::invalid_argument&) {
    return std::nullopt;  // The slices may yet suit the real shape.
  }
}

// One answer for an array's own key. Unless the head names chunks, `got` has all the elements, or
// is an excerpt that begins with the selected ones.
struct HeadAndElements {
  Outcome got;
  std::optional<ArrayHead> head;
};

HeadAndElements read_own_key(Client& client, const std::string& key, const ArrayRead& read) {
  std::optional<ArrayHead> guess;
  if (!read.slices.empty()) guess = client.recent_heads().guess(key);
  for (int asked = 0; !read.slices.empty() && asked < kMostShapeGuesses; ++asked) {
    const std::optional<Excerpt> with_elements = excerpt_with_head(guess, read);
    const Excerpt excerpt =
        with_elements.value_or(Excerpt{.tail_bytes = ArrayHead::kMostHeadBytes});
    Outcome got = client.run({Op::kGet, key, encode_value(excerpt)});
    std::optional<ArrayHead> head = ArrayHead::in_answer(got, excerpt.tail_bytes);
    // The head that the last answer showed is not noted twice.
    if (head && (asked == 0 || !guess)) client.recent_heads().note(key, *head);
    const bool is_as_guessed = with_elements && head && head->shape == guess->shape;
    // Another shape's head may be longer than the tail that was asked for.
    const bool needs_more = is_excerpt(got) && !is_as_guessed &&
                            (head ? excerpt_with_head(head, read) : with_elements).has_value();
    if (!needs_more) return {std::move(got), std::move(head)};
    guess = std::move(head);
  }
  const Outcome whole = client.get(key);
  return {whole, ArrayHead::of(whole.value)};
}

// Gets what an excerpt of the whole array takes of each chunk.
class ChunkReader {
 public:
  // `offset` is the chunk's, in the array. `got` is the whole chunk or an excerpt of it.
  using Take = absl::FunctionRef<void(uint64_t offset, Outcome&& got)>;

  ChunkReader(Client& client, const std::string& key, const ArrayHead& head, Excerpt wanted)
      : client_(client), key_(key), head_(head), wanted_(std::move(wanted)) {}

  [[nodiscard]] uint64_t wanted_before(uint64_t offset) const {
    return wanted_.bytes_before(std::min(offset, array_bytes_), array_bytes_);
  }

  // Returns false if a chunk is gone.
  bool read(Take take) {
    std::vector<uint64_t> needed;
    uint64_t most_bytes = 1;
    for (uint64_t index = 0, chunks = head_.chunks(); index < chunks; ++index) {
      if (wanted_of(index) > 0) needed.push_back(index);
      most_bytes = std::max(most_bytes, wanted_of(index));
    }
    const size_t window =
        std::min(ArrayHead::kChunkWindow * head_.chunk_bytes / most_bytes, kWidestChunkWindow);
    bool has_all = true;
    get_patiently(
        client_, needed.size(), window, [&](size_t place) { return get_of(needed[place]); },
        [&](size_t place, Outcome&& got) {
          has_all &= whole_size(got) == size_of(needed[place]);
          if (has_all) take(needed[place] * head_.chunk_bytes, std::move(got));
        });
    return has_all;
  }

 private:
  [[nodiscard]] uint64_t size_of(uint64_t index) const {
    return std::min(head_.chunk_bytes, array_bytes_ - index * head_.chunk_bytes);
  }
  [[nodiscard]] uint64_t wanted_of(uint64_t index) const {
    return wanted_before((index + 1) * head_.chunk_bytes) -
           wanted_before(index * head_.chunk_bytes);
  }
  [[nodiscard]] Call get_of(uint64_t index) const {
    Call get{Op::kGet, chunk_key(key_, head_.upload, index)};
    if (wanted_of(index) == size_of(index)) return get;
    Excerpt own = wanted_;
    own.start -= static_cast<int64_t>(index * head_.chunk_bytes);
    get.value = encode_value(own);
    return get;
  }

  Client& client_;
  const std::string& key_;
  const ArrayHead& head_;
  const Excerpt wanted_;
  const uint64_t array_bytes_ = head_.shape.bytes();
};

// Returns false if a chunk is gone. A read that `is_hurried` keeps the chunks until it has all, so
// that a slow transposition gives no writer the time to replace them.
bool read_chunks(Client& client, const std::string& key, const ArrayHead& head,
                 const Selection& selection, char* out, bool is_hurried) {
  ChunkReader reader(client, key, head, selection.excerpt());
  const Selection dense = selection.of_excerpt();
  const auto copy = [&](uint64_t offset, const Outcome& got) {
    if (is_excerpt(got)) {
      dense.copy(reader.wanted_before(offset), got.value.bytes(), out);
    } else {
      selection.copy(offset, got.value.bytes(), out);
    }
  };
  if (!is_hurried) return reader.read(copy);
  std::vector<std::pair<uint64_t, Outcome>> kept;
  const auto keep = [&](uint64_t offset, Outcome&& got) {
    kept.emplace_back(offset, std::move(got));
  };
  if (!reader.read(keep)) return false;
  for (const auto& [offset, got] : kept) copy(offset, got);
  return true;
}

// Old snapshots have heads whose upload was given up.
bool counts_as_absent(Client& client, const std::string& key, const ArrayHead& head) {
  return head.upload != 0 && Uploads(client, key).is_void(head.upload);
}

}  // namespace

void throw_no_array(const std::string& key) {
  throw std::invalid_argument(
      fmt::format("{:?} holds plain bytes, which have no shape; read them with get", key));
}

KeyStat stat_of(Client& client, const std::string& key) {
  const Excerpt tail{.tail_bytes = ArrayHead::kMostHeadBytes};
  const Outcome got = client.run({Op::kGet, key, encode_value(tail)});
  std::optional<ArrayHead> head = ArrayHead::in_answer(got, tail.tail_bytes);
  if (!head) return {got.version, whole_size(got)};
  if (counts_as_absent(client, key, *head)) return {};
  client.recent_heads().note(key, *head);
  return {got.version, head->shape.bytes(), std::move(head->shape)};
}

bool is_intact(Client& client, const std::string& key) {
  const std::optional<ArrayHead> head = ArrayHead::of(client.get(key).value);
  if (!head || head->upload == 0) return head.has_value();
  const Excerpt all{.run_bytes = static_cast<int64_t>(head->shape.bytes())};
  return ChunkReader(client, key, *head, all).read([](uint64_t, Outcome&&) {});
}

Outcome get_as_one_value(Client& client, const std::string& key) {
  while (true) {
    Outcome got = client.get(key);
    if (!ArrayHead::names_chunks(got.value.bytes())) return got;
    const auto fits = [&](const ArrayShape& shape) {
      return shape.bytes() + got.value.size() <= kMaxValueBytes;
    };
    ArrayHead head{ArrayHead::of(got.value).value().shape};
    if (!fits(head.shape)) return got;
    std::string elements;
    const auto place = [&](const ArrayShape& shape) -> char* {
      head.shape = shape;
      if (!fits(shape)) return nullptr;
      elements.resize(shape.bytes());
      return elements.data();
    };
    try {
      const Version version = get_array(client, key, {{}, {}, place});
      if (version == 0) return {Status::kNotFound};
      if (fits(head.shape)) return {.version = version, .value = head.with(elements)};
    } catch (const std::invalid_argument&) {
      if (client.get(key).version == got.version) throw;  // Or else a plain value has replaced it.
    }
  }
}

Version get_array(Client& client, const std::string& key, const ArrayRead& read) {
  Version broken = 0;
  for (uint32_t tries = 0;; ++tries) {
    const auto [got, head] = read_own_key(client, key, read);
    if (got.status != Status::kOk) return 0;
    if (got.version == broken) throw_missing(fmt::format("a chunk of the array {:?}", key));
    if (tries == kMostReadTries) {
      throw CallFailed({Status::kUnavailable},
                       fmt::format("the array {:?} was replaced {} times while it was being read; "
                                   "repeat the call, or give each of its states a key",
                                   key, tries));
    }
    if (!head) throw_no_array(key);
    if (counts_as_absent(client, key, *head)) return 0;
    Selection selection = selection_for(read, head->shape);
    char* out = read.place(selection.shape());
    if (out == nullptr) return got.version;
    if (head->upload == 0) {
      if (is_excerpt(got)) selection = selection.of_excerpt();
      selection.copy(0, got.value.bytes(), out);
      return got.version;
    }
    if (read_chunks(client, key, *head, selection, out, tries > 1)) return got.version;
    broken = got.version;
  }
}

}  // namespace holdfast::core
