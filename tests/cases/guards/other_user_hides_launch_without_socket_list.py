"""Where the kernel does not list sockets at all, another user makes a running launch pass for gone.

A preloaded library stands in for one without sock_diag. With --control the visitor connects 100 times.
"""

# Needs: slurm.
# Expected to fail: bug 2124.

from visited_launch import launch_twice

OLD_KERNEL = """
#include <linux/netlink.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int socket(int family, int type, int protocol) {
  int lists_sockets = family == AF_NETLINK && protocol == NETLINK_SOCK_DIAG;
  return syscall(SYS_socket, lists_sockets ? -1 : family, type, protocol);
}
"""
launch_twice("gcc -shared -fPIC -xc old -o old.so && export LD_PRELOAD=$PWD/old.so", old=OLD_KERNEL)
