#include "bench/valkey_connection.h"

#include <fmt/compile.h>
#include <sys/uio.h>

#include <array>
#include <charconv>
#include <cstring>
#include <stdexcept>

#include "bench/loopback.h"

namespace holdfast::bench {
namespace {

constexpr size_t kLargeBytes = 16 << 10;
constexpr std::string_view kLineEnd = "\r\n";

}  // namespace

ValkeyConnection::ValkeyConnection(const sockaddr_in& server, uint32_t replicas, bool gather)
    : descriptor_(connect_to(server)), replicas_(replicas), gather_(gather), inbox_(kLargeBytes) {}

void ValkeyConnection::get(uint32_t slot, std::string_view key) {
  text() += fmt::format(FMT_COMPILE("*2\r\n$3\r\nGET\r\n${}\r\n{}\r\n"), key.size(), key);
  expected_.push_back({Expected::Reply::kGet, slot});
}

void ValkeyConnection::put(uint32_t slot, std::string_view key, std::string_view value) {
  puts_.push_back({slot, key, value});
}

std::string& ValkeyConnection::text() {
  if (outbox_.empty() || !outbox_.back().value.empty()) outbox_.emplace_back();
  return outbox_.back().text;
}

void ValkeyConnection::queue_puts() {
  for (const auto& [slot, key, value] : puts_) {
    text() += fmt::format(FMT_COMPILE("*3\r\n$3\r\nSET\r\n${}\r\n{}\r\n${}\r\n"), key.size(), key,
                          value.size());
    if (value.size() < kLargeBytes) {
      text() += value;
    } else {
      outbox_.back().value = value;
    }
    text() += kLineEnd;
    expected_.push_back({Expected::Reply::kSet, slot});
  }
  text() += fmt::format(FMT_COMPILE("*3\r\n$4\r\nWAIT\r\n$1\r\n{}\r\n$1\r\n0\r\n"), replicas_);
  expected_.push_back({Expected::Reply::kWait, 0});
  puts_.clear();
}

bool ValkeyConnection::send() {
  // Valkey 9.1 never resumes a large SET that arrived in pieces behind a WAIT. It would not have
  // run it before that WAIT ended, so holding it back costs little.
  if (!puts_.empty() && (expected_.empty() || (!gather_ && puts_[0].value.size() < kLargeBytes))) {
    queue_puts();
  }
  if (outbox_.empty()) return true;
  std::array<iovec, 64> parts;
  msghdr message{.msg_iov = parts.data()};
  size_t skip = sent_;
  for (size_t i = 0; i < outbox_.size() && message.msg_iovlen + 2 <= parts.size(); ++i) {
    for (const std::string_view part : {std::string_view(outbox_[i].text), outbox_[i].value}) {
      if (skip < part.size()) {
        parts[message.msg_iovlen++] = {const_cast<char*>(part.data()) + skip, part.size() - skip};
      }
      skip -= std::min(skip, part.size());
    }
  }
  const ssize_t count = sendmsg(descriptor(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count < 0 && errno == EAGAIN) return false;
  sent_ += static_cast<size_t>(checked(count, "send to Valkey"));
  for (; !outbox_.empty(); outbox_.pop_front()) {
    const size_t size = outbox_.front().text.size() + outbox_.front().value.size();
    if (sent_ < size) break;
    sent_ -= size;
  }
  return outbox_.empty();
}

void ValkeyConnection::receive(Target::OnAnswer on_answer) {
  // A large reply is read to its end and no further, so that nothing is left to move.
  inbox_.resize(std::max(inbox_.size(), awaited_));
  const size_t room = std::max(awaited_, kLargeBytes) - received_;
  const ssize_t count = recv(descriptor(), &inbox_[received_], room, MSG_DONTWAIT);
  if (count < 0 && errno == EAGAIN) return;
  if (checked(count, "receive from Valkey") == 0) throw std::runtime_error("Valkey hung up");
  std::string_view bytes(inbox_.data(), received_ + static_cast<size_t>(count));
  while (const size_t size = take_reply(bytes, on_answer)) bytes.remove_prefix(size);
  if (bytes.data() != inbox_.data()) std::memmove(inbox_.data(), bytes.data(), bytes.size());
  received_ = bytes.size();
}

size_t ValkeyConnection::take_reply(std::string_view bytes, Target::OnAnswer on_answer) {
  awaited_ = 0;
  const size_t line_size = bytes.find(kLineEnd);
  if (line_size == std::string_view::npos) return 0;
  if (expected_.empty()) throw std::runtime_error("Valkey sent a reply to nothing");
  const std::string_view line = bytes.substr(0, line_size);
  size_t size = line_size + kLineEnd.size();
  int64_t number = -1;
  std::from_chars(line.data() + 1, line.data() + line.size(), number);

  const auto [reply, slot] = expected_.front();
  if (reply == Expected::Reply::kWait) {
    const auto kind = number >= replicas_ ? Answer::Kind::kDone : Answer::Kind::kError;
    for (const uint32_t put : awaiting_replicas_) on_answer({put, kind, line});
    awaiting_replicas_.clear();
  } else if (line.starts_with('-')) {
    on_answer({slot, Answer::Kind::kError, line});
  } else if (reply == Expected::Reply::kSet) {
    awaiting_replicas_.push_back(slot);
  } else if (number < 0) {
    on_answer({slot, Answer::Kind::kMissing});
  } else {
    const std::string_view value = bytes.substr(size, static_cast<size_t>(number));
    size += static_cast<size_t>(number) + kLineEnd.size();
    if (bytes.size() < size) {
      awaited_ = size;
      return 0;
    }
    on_answer({slot, Answer::Kind::kDone, value});
  }
  expected_.pop_front();
  return size;
}

}  // namespace holdfast::bench
