#pragma once

#include <cstdint>
#include <filesystem>

// The processes that `holdfast launch` runs on the job's nodes. Each returns its exit code.
namespace holdfast::tools {

// One task. It runs the ranks that the roster gives it and posts how they end. The first task
// of each node also reports for the node, starts members, and stands by to supervise.
int run_task(const std::filesystem::path& board);

// Cancels what is left of a member's earlier attempts, and runs the present one.
int run_member(const std::filesystem::path& board, uint32_t member);

}  // namespace holdfast::tools
