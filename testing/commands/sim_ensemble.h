#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>

namespace holdfast::cli {

// `holdfast sim ensemble`.
class SimEnsemble {
 public:
  void declare(CLI::App& sim);
  [[nodiscard]] bool is_chosen() const { return command_->parsed(); }
  [[nodiscard]] int run() const;

 private:
  [[nodiscard]] int search() const;
  void measure() const;

  const CLI::App* command_ = nullptr;
  uint64_t first_seed_ = 1;
  uint64_t seeds_ = 100;
  uint32_t nodes_ = 0;
  int64_t tasks_ = 40'000'000;
  uint64_t tasks_per_rank_ = 40;
  int slow_task_seconds_ = 0;
  std::string lose_domain_;
};

}  // namespace holdfast::cli
