/* The ranks of `holdfast chaos` and `bench` end by _exit, which would write no profile. */
void write_profile(void) __asm__("__gcov_dump");
_Noreturn void real_exit(int status) __asm__("__real__exit");
_Noreturn void exit_with_profile(int status) __asm__("__wrap__exit");

void exit_with_profile(int status) {
  write_profile();
  real_exit(status);
}
