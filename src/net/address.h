#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>
#include <vector>

#include "wire/types.h"

namespace holdfast::core {

// An Address in the form that the system takes.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof storage;

  SocketAddress() = default;
  explicit SocketAddress(const Address& address);
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
};

Address address_of(const sockaddr* address);
std::optional<Address> parse_ip(const std::string& text);
std::string ip_text(const Address& address);
std::string address_text(const Address& address);

bool is_ipv4(const Address& address);
bool is_loopback(const Address& address);
inline bool has_ip(const Address& address) { return address.ip != Address{}.ip; }

std::string host_name();

// This host's addresses: fast fabrics first, container bridges late, loopback last.
std::vector<Address> host_addresses();

// What HOLDFAST_ADDRESS names. It has no IP if the choice is left to start-up: for an empty
// setting, a wildcard, or a host name that resolves only to loopback. Throws StartError.
Address resolve_setting(const std::string& setting);

// The address in HOLDFAST_RENDEZVOUS. Throws StartError.
Address resolve_rendezvous(const std::string& setting);

}  // namespace holdfast::core
