#pragma once

#include <csignal>
#include <initializer_list>
#include <stdexcept>

namespace holdfast::tools {

struct Interrupted : std::runtime_error {
  Interrupted() : std::runtime_error("interrupted") {}
};

// Batch systems send a job's warning signal to all its processes, and it is meant for the program.
// Call this before any thread starts. A program that this process runs gets them again.
inline void block_warning_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGUSR1, SIGUSR2, SIGALRM, SIGVTALRM, SIGXCPU, SIGPWR, SIGQUIT}) {
    sigaddset(&signals, number);
  }
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// While one exists, Ctrl-C and its kin wait to be taken, so that a launcher can clean up.
class Interrupts {
 public:
  Interrupts() : Interrupts({SIGINT, SIGTERM, SIGHUP}) {}
  Interrupts(std::initializer_list<int> numbers) {
    sigemptyset(&signals_);
    for (const int number : numbers) sigaddset(&signals_, number);
    // As under nohup. A signal that is blocked is kept even if it is ignored.
    if (struct sigaction inherited{};
        sigaction(SIGHUP, nullptr, &inherited) == 0 && inherited.sa_handler == SIG_IGN) {
      sigdelset(&signals_, SIGHUP);
    }
    pthread_sigmask(SIG_BLOCK, &signals_, &previous_);
  }
  Interrupts(const Interrupts&) = delete;
  Interrupts& operator=(const Interrupts&) = delete;
  ~Interrupts() { pthread_sigmask(SIG_SETMASK, &previous_, nullptr); }

  // The number of a signal that has arrived, or 0.
  int take() {
    const timespec now{};
    const int number = sigtimedwait(&signals_, &last_, &now);
    return number > 0 ? number : 0;
  }
  [[nodiscard]] const siginfo_t& last() const { return last_; }  // That was taken.

 private:
  sigset_t signals_{};
  sigset_t previous_{};
  siginfo_t last_{};
};

}  // namespace holdfast::tools
