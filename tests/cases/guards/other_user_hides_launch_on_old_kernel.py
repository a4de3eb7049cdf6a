"""Where the kernel does not list sockets' owners, another user makes a running launch pass for gone.

A preloaded library stands in for a kernel before 5.3, which ignores the request for owners. With
--control the visitor connects 100 times.
"""

# Needs: slurm.

from visited_launch import launch_twice

OLD_KERNEL = """
#include <sys/socket.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <string.h>
ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  struct { struct nlmsghdr head; struct unix_diag_req request; } asked = {0};
  if (size == sizeof asked) memcpy(&asked, bytes, size);
  asked.request.udiag_show &= ~UDIAG_SHOW_UID;
  int is_diag = asked.head.nlmsg_len == size && asked.head.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  return sendto(socket, is_diag ? &asked : bytes, size, flags, 0, 0);
}
"""
launch_twice("gcc -shared -fPIC -xc old -o old.so && export LD_PRELOAD=$PWD/old.so", old=OLD_KERNEL)
