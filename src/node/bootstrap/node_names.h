#pragma once

#include <span>
#include <string>
#include <vector>

#include "wire/start_messages.h"

// Makes each machine one node. Containers of one machine get one name, and machines that report one
// name each become NAME@TAG.
//
// In a job on several kernels a machine is a kernel, and the tag is the start of its boot ID. In a
// job on one kernel nothing outlives that kernel, so a machine is a network stack, and the tag is
// its address.
namespace holdfast::core {

// The kernel's boot ID, which containers share with their host.
std::string kernel_id();
Kernel kernel_of(const std::string& boot_id);

// The kernel that all of the ranks run on. Empty if there are several.
std::string only_kernel(std::span<const MachineFacts> machines);

// For the launch; all three are by rank. A name that the user gave stays, as it says that those
// machines fail together, unless the whole job has that name. Throws std::invalid_argument.
std::vector<Site> name_machines(std::vector<Site> sites, std::span<const MachineFacts> machines,
                                std::span<const Address> addresses);

// The node of a restarted rank that reports `name`, in a job whose ranks are, or last were, at
// `sites` and `addresses`. `address` is its machine's on the job's network, and `job_kernel` is
// only_kernel() at the launch. In doubt the name stays: two machines that pass for one lose no
// data.
std::string name_restarted(const std::string& name, const MachineFacts& machine,
                           const Address& address, std::span<const Site> sites,
                           std::span<const Address> addresses, const std::string& job_kernel);

}  // namespace holdfast::core
