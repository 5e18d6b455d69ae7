// Delays and drops what an emulated server of lan.sh sends to the given addresses. Unlike
// delay_packets.py it keeps up with a standby's link.
// Usage, in that server's network namespace: delay_link DELAY_MS LOSS_PERCENT ADDRESS...
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <net/if.h>

#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { CAPACITY = 32768, MTU = 1500, MAX_BURST = 64, DESTINATION_OFFSET = 16, MIN_SLEEP_NS = 200000 };

static struct {
  long due_ns;
  int length;
  char data[MTU];
} queue[CAPACITY];

static long get_time_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void run_ip(const char *format, const char *argument) {
  char command[200];
  snprintf(command, sizeof command, format, argument);
  if (system(command) != 0) exit(1);
}

int main(int argc, char **argv) {
  long delay_ns = atol(argv[1]) * 1000000, head = 0, tail = 0;
  double loss_probability = atof(argv[2]) / 100;
  int tunnel = open("/dev/net/tun", O_RDWR | O_NONBLOCK), output = socket(AF_INET, SOCK_RAW, IPPROTO_RAW);
  struct ifreq request = {.ifr_name = "delay0", .ifr_flags = IFF_TUN | IFF_NO_PI};
  if (ioctl(tunnel, TUNSETIFF, &request) != 0 || setsockopt(output, SOL_SOCKET, SO_BINDTODEVICE, "eth0", 5) != 0) {
    perror("cannot open the tunnel");
    return 1;
  }
  run_ip("ip link set %s up txqueuelen 20000 mtu 1500", request.ifr_name);
  for (int i = 3; i < argc; i++) run_ip("ip route add %s dev delay0", argv[i]);
  for (;;) {
    long now_ns = get_time_ns();
    int read_count = 0;
    for (; read_count < MAX_BURST && tail - head < CAPACITY; read_count++) {
      int length = read(tunnel, queue[tail % CAPACITY].data, MTU);
      if (length <= 0) break;
      if (queue[tail % CAPACITY].data[0] >> 4 != 4 || drand48() < loss_probability) continue;
      queue[tail % CAPACITY].length = length;
      queue[tail++ % CAPACITY].due_ns = now_ns + delay_ns;
    }
    for (; head < tail && queue[head % CAPACITY].due_ns <= now_ns; head++) {
      struct sockaddr_in target = {.sin_family = AF_INET};
      memcpy(&target.sin_addr, queue[head % CAPACITY].data + DESTINATION_OFFSET, sizeof target.sin_addr);
      sendto(output, queue[head % CAPACITY].data, queue[head % CAPACITY].length, 0, (struct sockaddr *)&target, sizeof target);
    }
    // Sleeping instead of polling spares the sender a wake-up per packet, which no network card costs.
    if (head == tail) {
      poll(&(struct pollfd){.fd = tunnel, .events = POLLIN}, 1, -1);
    } else if (read_count < MAX_BURST) {
      nanosleep(&(struct timespec){.tv_nsec = MIN_SLEEP_NS}, NULL);
    }
  }
}
