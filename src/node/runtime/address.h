#pragma once

#include <sys/socket.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"

namespace holdfast::core {

// Both ends included. {0, 0} means any free port.
struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;
};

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

// One address of a network interface.
struct Interface {
  std::string name;
  Address address;
  Address mask;
  bool up = true;

  [[nodiscard]] bool subnet_has(const Address& other) const;
  // Whether it is named like InfiniBand, Slingshot or Omni-Path.
  [[nodiscard]] bool is_fast() const;
  // Such as "ib0 (10.8.0.1)".
  [[nodiscard]] std::string text() const;
};

// This host's interfaces: fast fabrics first, container bridges late, loopback last. Those that are
// down count too, as they may be back in a moment.
std::vector<Interface> host_interfaces();
// The one of `interfaces` that has the IP of `address`, or else one with no name and no subnet.
Interface interface_with(const Address& address, std::span<const Interface> interfaces);
// A list of those that are up, for a message.
std::string interfaces_text(std::span<const Interface> interfaces);

// What HOLDFAST_ADDRESS names. It has no IP if the choice is left to start-up: for an empty
// setting, a wildcard, or a host name that resolves only to loopback. Throws StartError.
Address resolve_setting(const std::string& setting);

// The address in HOLDFAST_RENDEZVOUS. Throws StartError.
Address resolve_rendezvous(const std::string& setting);

}  // namespace holdfast::core
