// One rank or guest of recorded.py. It takes one command a line, and records every call in a file.
// Key number N is "kN". Its size follows from N, and every byte of a value from its first word.
#include <fcntl.h>
#include <holdfast/holdfast.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstring>
#include <iostream>
#include <random>
#include <sstream>
#include <thread>
#include <vector>

using i64 = int64_t;
using u64 = uint64_t;
enum Op { kGet = 1, kPut, kPutIf, kSeenDown };
constexpr i64 kOpen = 255, kMostRecords = 1 << 20;

// `first` is when the first try began, and `answered` when this try returned. `ended` and `status`
// are those of its settling, if it was Unknown. `starved` is the thread's wait for a processor.
struct Record {
  i64 op, kind, key, size, first, began, answered, ended, starved, said, status;
  i64 argument, version, stamp;
};
struct Stream {
  double kind, first, count, least, most, rate, puts, swaps, skew, patience;
};

holdfast_store* store;
Record* records;
std::atomic<i64> used;
std::atomic<bool> stopped;

i64 now() { return std::chrono::steady_clock::now().time_since_epoch().count() / 1000; }
i64 starved() {
  thread_local const int file = open("/proc/thread-self/schedstat", O_RDONLY);
  char text[96] = {};
  return pread(file, text, sizeof text - 1, 0) > 0 ? strtoll(strchr(text, ' '), nullptr, 10) / 1000
                                                   : 0;
}
u64 draw() {
  thread_local std::mt19937_64 random(std::random_device{}());
  return random();
}
double uniform() { return (draw() >> 11) * 0x1p-53; }
i64 gap(double rate) { return rate ? -std::log(1 - uniform()) / rate * 1e6 : 0; }
i64 draw_key(const Stream& s) { return s.first + i64(s.count * std::pow(uniform(), s.skew)); }
i64 draw_stamp() { return draw() >> 2 | 1; }
size_t size_of(const Stream& s, u64 key) {
  const double place = ((key * 0x9E3779B97F4A7C15ull) >> 11) * 0x1p-53;
  return size_t(s.least * std::pow(s.most / s.least, place)) & ~size_t(7);
}
// A thread's value. Unlike the heap's, its pages go with the thread and never count as the store's.
struct Buffer {
  static constexpr size_t kBytes = 64 << 20;
  u64* const words = static_cast<u64*>(mmap(nullptr, kBytes, PROT_READ | PROT_WRITE,
                                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  ~Buffer() { munmap(words, kBytes); }
};
const void* value_of(u64 key, u64 stamp, size_t size) {
  thread_local const Buffer buffer;
  u64* const words = buffer.words;
  for (size_t i = 0; i < size / 8; ++i) words[i] = stamp + i * (2 * key + 1);
  return words;
}
i64 stamp_of(u64 key, const void* value, size_t size, size_t expected) {  // -1 if it is damaged.
  typedef u64 __attribute__((aligned(1))) Word;
  const Word* words = static_cast<const Word*>(value);
  if (size != expected) return -1;
  u64 bad = 0;
  for (size_t i = 0; i < size / 8; ++i) bad |= words[i] ^ (words[0] + i * (2 * key + 1));
  return bad ? -1 : words[0];
}

Record& begin(Op op, const Stream& s, i64 key, i64 size, i64 first, i64 argument, i64 stamp) {
  if (used >= kMostRecords - 64) _exit(2);
  return records[used++] = {op, i64(s.kind), key,   size,  first,    now(), 0,
                            0,  starved(),   kOpen, kOpen, argument, 0,     stamp};
}
void answered(Record& r, const holdfast_result& result) {
  r.answered = now(), r.starved = starved() - r.starved, r.said = result.status;
  if (r.op == kGet && !result.status) r.stamp = stamp_of(r.key, result.value, result.size, r.size);
  static std::atomic<int> shown;
  if (result.status > HOLDFAST_CONFLICT && shown++ < 40)
    fprintf(stderr, "error: %.3f rank %d op %ld k%ld %s: %s\n", now() / 1e6, holdfast_rank(store),
            r.op, r.key, holdfast_status_name(result.status), result.message);
}
void end(Record& r, const holdfast_result& result) {
  r.version = result.version, r.ended = now();
  __atomic_store_n(&r.status, result.status, __ATOMIC_RELEASE);
}
bool is_final(i64 status) {
  return status <= HOLDFAST_CONFLICT || status == HOLDFAST_FULL || status == HOLDFAST_LOST ||
         status == HOLDFAST_CLOSED || status == HOLDFAST_INVALID_ARGUMENT;
}

// Repeats a call until it is answered, or the stream's patience is used up.
const Record& insist(Op op, const Stream& s, i64 key, i64 version = 0) {
  const std::string name = "k" + std::to_string(key);
  const size_t size = size_of(s, key);
  const i64 stamp = op == kGet ? 0 : draw_stamp();
  const void* value = op == kGet ? nullptr : value_of(key, stamp, size);
  for (const i64 first = now();; usleep(10000)) {
    Record& r = begin(op, s, key, size, first, version, stamp);
    holdfast_result result =
        op == kGet   ? holdfast_get(store, name.data(), name.size())
        : op == kPut ? holdfast_put(store, name.data(), name.size(), value, size)
                     : holdfast_put_if(store, name.data(), name.size(), value, size, version);
    answered(r, result);
    holdfast_release(&result);
    const auto has_time = [&] { return now() - first < s.patience * 1e6; };
    for (const u64 ticket = result.ticket; result.status == HOLDFAST_UNKNOWN && has_time();) {
      result = holdfast_settle(store, ticket);
      if (result.status == HOLDFAST_UNKNOWN) usleep(10000);
    }
    if (r.said == HOLDFAST_UNKNOWN && result.status > HOLDFAST_FULL)
      result.status = HOLDFAST_UNKNOWN;
    end(r, result);
    if (is_final(r.status) || !has_time()) return r;
  }
}

// Random keys, one at a time. A rate of 0 is full speed.
void ask(Stream s) {
  while (!stopped) {
    for (i64 left = gap(s.rate); left > 0 && !stopped; left -= 200000)
      usleep(std::min<i64>(left, 200000));
    if (stopped) return;
    const i64 key = draw_key(s);
    const double which = uniform();
    const Record& r = insist(which < s.puts ? kPut : kGet, s, key);
    if (r.status == HOLDFAST_CLOSED) return;
    if (which > 1 - s.swaps && r.status <= HOLDFAST_NOT_FOUND) insist(kPutIf, s, key, r.version);
  }
}

// Each key once.
void walk(Stream s) {
  for (i64 i = 0; i < s.count; ++i) insist(s.puts ? kPut : kGet, s, s.first + i);
}

// Returns whether the queue took the call.
bool submit(holdfast_queue* queue, const Stream& s) {
  const i64 key = draw_key(s), size = size_of(s, key);
  const i64 stamp = uniform() < s.puts ? draw_stamp() : 0;
  const std::string name = "k" + std::to_string(key);
  Record& r = begin(stamp ? kPut : kGet, s, key, size, now(), 0, stamp);
  holdfast_call call{.op = stamp ? HOLDFAST_PUT : HOLDFAST_GET,
                     .key = name.data(),
                     .key_size = name.size(),
                     .tag = u64(&r - records)};
  if (stamp) call.value = value_of(key, stamp, size), call.value_size = size;
  const holdfast_result submitted = holdfast_submit(queue, &call, 1);
  if (submitted.status != HOLDFAST_OK) answered(r, submitted), end(r, submitted);
  return submitted.status == HOLDFAST_OK;
}

// Calls that fall due whatever became of the earlier ones. None is repeated or settled.
void offer(Stream s) {
  holdfast_queue* queue;
  if (holdfast_queue_create(store, &queue).status != HOLDFAST_OK) _exit(2);
  std::vector<holdfast_result> results(256);
  for (i64 next = now() + gap(s.rate), out = 0; !stopped || out > 0;) {
    for (next = std::max(next, now() - 1000000); !stopped && next <= now(); next += gap(s.rate)) {
      out += submit(queue, s);
    }
    const i64 wait = stopped ? 100000 : std::clamp<i64>(next - now(), 0, 300000);
    if (out == 0) {
      usleep(wait);
      continue;
    }
    const size_t count = holdfast_collect(queue, results.data(), results.size(), wait / 1e6).size;
    for (size_t i = 0; i < count; ++i, --out) {
      Record& r = records[results[i].tag];
      answered(r, results[i]), end(r, results[i]);
      holdfast_release(&results[i]);
    }
  }
  holdfast_queue_free(queue);
}

// Records each time that a rank goes down, with the rank as the key.
void watch(Stream s) {
  for (std::vector<int> before; !stopped; usleep(20000)) {
    std::vector<int> down(holdfast_size(store));
    down.resize(holdfast_down_ranks(store, down.data(), down.size()).size);
    for (const int rank : down) {
      if (!std::ranges::binary_search(before, rank)) begin(kSeenDown, s, rank, 0, now(), 0, 0);
    }
    before = down;
  }
}

void reply(const std::string& text) { std::cout << 'V' << text << "\n." << std::flush; }

int main(int, char** arguments) {
  alarm(900);
  const int file = open(arguments[1], O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, kMostRecords * sizeof(Record))) return 2;
  records = static_cast<Record*>(
      mmap(nullptr, kMostRecords * sizeof(Record), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  const holdfast_result opened =
      getenv("HOLDFAST_RANK") ? holdfast_open(nullptr, &store) : holdfast_attach(nullptr, &store);
  reply(opened.status == HOLDFAST_OK ? "open" : opened.message);
  if (opened.status != HOLDFAST_OK) return 2;
  std::vector<std::jthread> streams, walks;
  for (std::string line, verb; std::getline(std::cin, line);) {
    Stream s{};
    std::istringstream(line) >> verb >> s.kind >> s.first >> s.count >> s.least >> s.most >>
        s.rate >> s.puts >> s.swaps >> s.skew >> s.patience;
    if (verb == "ask") streams.emplace_back(ask, s);
    if (verb == "walk") walks.emplace_back(walk, s);
    if (verb == "offer") streams.emplace_back(offer, s);
    if (verb == "watch") streams.emplace_back(watch, s);
    if (verb == "join") walks.clear(), reply("joined");
    if (verb == "stop") stopped = true, streams.clear(), stopped = false, reply("stopped");
  }
  _exit(0);
}
