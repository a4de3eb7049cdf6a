#include "net/asio_poller.h"

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>

#include <atomic>
#include <cstring>

namespace holdfast::core {
namespace {

thread_local std::span<epoll_event> room;

void report(int descriptor, uint32_t events) {
  room.front() = {.events = events, .data = {.fd = descriptor}};
  room = room.subspan(1);
}

struct Stream {
  Stream(asio::io_context& context, int descriptor) : asio(context, descriptor) {}
  asio::posix::stream_descriptor asio;
  std::array<char, 32768> buffer;
  std::atomic<bool> reading = false;
  size_t begin = 0;
  size_t end = 0;
  bool ended = false;
};

void read_more(const std::shared_ptr<Stream>& stream, int descriptor) {
  stream->reading = true;
  stream->asio.async_read_some(asio::buffer(stream->buffer),
                               [stream, descriptor](std::error_code error, size_t count) {
                                 stream->begin = 0;
                                 stream->end = count;
                                 stream->ended = static_cast<bool>(error);
                                 stream->reading = false;
                                 report(descriptor, EPOLLIN);
                               });
}

}  // namespace

struct AsioPoller::State {
  asio::io_context context;
  asio::executor_work_guard<asio::io_context::executor_type> guard{context.get_executor()};
  std::vector<std::shared_ptr<Stream>> streams{65536};
};

AsioPoller::AsioPoller() : state_(std::make_unique<State>()) {}
AsioPoller::~AsioPoller() = default;

void AsioPoller::watch(int descriptor) {
  state_->streams[descriptor] = std::make_shared<Stream>(state_->context, descriptor);
}

void AsioPoller::forget(int descriptor) {
  std::exchange(state_->streams[descriptor], nullptr)->asio.release();
}

void AsioPoller::await_room(int descriptor) {
  state_->streams[descriptor]->asio.async_wait(
      asio::posix::stream_descriptor::wait_write,
      [descriptor](std::error_code) { report(descriptor, EPOLLOUT); });
}

// An empty buffer asks only for an event when the descriptor becomes readable.
ssize_t AsioPoller::receive(int descriptor, std::span<char> buffer) {
  const std::shared_ptr<Stream>& stream = state_->streams[descriptor];
  errno = EAGAIN;
  if (stream->reading) return -1;
  if (buffer.empty()) {
    stream->reading = true;
    stream->asio.async_wait(asio::posix::stream_descriptor::wait_read,
                            [stream, descriptor](std::error_code) {
                              stream->reading = false;
                              report(descriptor, EPOLLIN);
                            });
    return -1;
  }
  if (stream->ended) return 0;
  const size_t count = std::min(buffer.size(), stream->end - stream->begin);
  std::memcpy(buffer.data(), &stream->buffer[stream->begin], count);
  stream->begin += count;
  if (stream->begin == stream->end) read_more(stream, descriptor);
  errno = EAGAIN;
  return count > 0 ? static_cast<ssize_t>(count) : -1;
}

size_t AsioPoller::wait(std::span<epoll_event> events, bool block) {
  room = events;
  if (block) state_->context.run_one();
  while (!room.empty() && state_->context.poll_one() > 0) {
  }
  return events.size() - room.size();
}

void AsioPoller::wake() {
  asio::post(state_->context, [] {});
}

}  // namespace holdfast::core
