// What a process without the secret can do with a rank's sockets and memory.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "node/runtime/handshake.h"
#include "node/runtime/shared_memory.h"
#include "node/runtime/socket.h"
#include "node/runtime/socket_table.h"

namespace holdfast::core {
namespace {

TEST(Hello, IsGoodOnlyForTheConnectionThatItWasMadeFor) {
  const Member rank{{3}, {}};
  const Ends dialed{{{1}, 40000}, {{2}, 9000}, /*stack=*/7};
  const auto is_taken = [&](Member to, const Ends& arrived) {
    const Secret secret = random_secret();
    Handshake dialer(secret);
    dialer.make_hello(Purpose::kGuest, kAnyone, to, dialed);
    Handshake listener(secret);
    if (!listener.take_hello(dialer.hello()) || !listener.was_dialed(arrived)) return false;
    listener.make_answer(rank, arrived.dialer);
    return dialer.take_answer(listener.answer()) && listener.take_proof(dialer.proof());
  };
  const Address elsewhere{{2}, 9001};
  for (const Member to : {rank, kAnyone, Member{{4}, {}}}) {
    EXPECT_TRUE(is_taken(to, dialed));
    EXPECT_FALSE(is_taken(to, {dialed.dialer, elsewhere, dialed.stack}));
    EXPECT_FALSE(is_taken(to, {dialed.dialer, dialed.listener, /*stack=*/8}));
    EXPECT_EQ(is_taken(to, {elsewhere, dialed.listener, dialed.stack}), to == rank);
  }
}

TEST(ListenerId, IsKnownToBeClosedOnlyInItsOwnStackWhoeverHasItsPort) {
  for (const char* text : {"127.0.0.1", "::"}) {
    const Address ip = parse_ip(text).value_or(Address{});
    Descriptor socket = listen_socket(ip, {}, 0);
    const uint16_t port = local_address(socket).port;
    const Address address{parse_ip("127.0.0.1").value_or(Address{}).ip, port};
    const ListenerId id = id_of_listener(socket);
    EXPECT_FALSE(has_closed(id, address));
    socket.reset();
    EXPECT_TRUE(has_closed(id, address));
    EXPECT_FALSE(has_closed({id.stack + 1, id.inode}, address));
    socket = listen_socket(ip, {port, port}, 0);
    EXPECT_TRUE(has_closed(id, address));
    EXPECT_FALSE(has_closed(id_of_listener(socket), address));
  }
}

TEST(SharedMemory, OnlyItsMakerCanChangeIt) {
  constexpr size_t kBytes = 4096;
  const auto memory = SharedMemory::create(kBytes);
  ASSERT_TRUE(memory);
  const int file = memory->file().get();
  EXPECT_EQ(mmap(nullptr, kBytes, PROT_WRITE, MAP_SHARED, file, 0), MAP_FAILED);
  EXPECT_EQ(pwrite(file, "x", 1, 0), -1);
  EXPECT_EQ(ftruncate(file, 1), -1);
  memory->bytes()[0] = std::byte{5};
  EXPECT_EQ(SharedMemory::map_to_read(memory->file())->bytes()[0], std::byte{5});
}

}  // namespace
}  // namespace holdfast::core
