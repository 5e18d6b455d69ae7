"""Delays what an emulated server of lan.sh sends, on kernels without netem too.

Usage, in that server's network namespace: delay_packets.py SECONDS MIN_DELAY_MS MAX_DELAY_MS
"""

import fcntl
import heapq
import os
import random
import select
import socket
import struct
import subprocess
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
# More specific than the route of eth0, so it takes precedence.
ROUTE = "192.0.2.0/25 dev delay0"


def run_ip(arguments):
    return subprocess.Popen(["ip", *arguments.split()])


def open_tunnel():
    tunnel = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"delay0", IFF_TUN_NO_PI))
    run_ip(f"link set delay0 up txqueuelen 20000 mtu {os.environ.get('MTU', 1500)}").wait()
    return tunnel


def main():
    seconds, min_delay_ms, max_delay_ms = map(float, sys.argv[1:])
    output = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    output.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
    tunnel = open_tunnel()
    queue = []

    def forward_packets(duration_seconds):
        end = time.monotonic() + duration_seconds
        while (now := time.monotonic()) < end:
            try:
                packet = os.read(tunnel, 9000)
                delay = random.uniform(min_delay_ms, max_delay_ms) / 1000
                if packet[0] >> 4 == 4:  # The kernel also sends IPv6 router solicitations.
                    heapq.heappush(queue, (now + delay, packet))
            except BlockingIOError:
                select.select([tunnel], [], [], 0.0002)
            while queue and queue[0][0] <= now:
                packet = heapq.heappop(queue)[1]
                output.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))

    run_ip(f"route add {ROUTE}")
    forward_packets(seconds)
    run_ip(f"route del {ROUTE}")
    forward_packets(max_delay_ms / 1000 + 0.05)


main()
