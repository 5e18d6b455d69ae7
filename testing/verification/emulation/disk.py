"""A file system on a loop device, with the faults of a disk."""

import errno
import fcntl
import os
import struct
from pathlib import Path

from emulation.processes import run_command

SIZE_BYTES = 12 * 2**30
XFS_IOC_GOINGDOWN = 0x8004587D
XFS_FSOP_GOING_FLAGS_NOLOGFLUSH = 2
CGROUP_ROOT = Path("/sys/fs/cgroup")
HAS_CGROUP_V1 = (CGROUP_ROOT / "blkio").is_dir()


class Disk:
    """XFS copies a directory in an instant. The limit applies to the processes in `cgroup`."""

    def __init__(self, mount_point, cleanup):
        self.mount_point = mount_point
        image = mount_point.with_suffix(".img")
        with image.open("xb") as file:
            file.truncate(SIZE_BYTES)
        cleanup.callback(image.unlink)
        run_command("mkfs.xfs", "-q", image)
        self.device = run_command("losetup", "--find", "--show", "--direct-io=on", image).strip()
        cleanup.callback(run_command, "losetup", "--detach", self.device)
        self._mount()
        cleanup.callback(run_command, "umount", mount_point)
        parent = CGROUP_ROOT / "blkio" if HAS_CGROUP_V1 else CGROUP_ROOT
        self.cgroup = parent / f"orderpipe-{os.getpid()}-{mount_point.name}"
        self.cgroup.mkdir()
        cleanup.callback(self.cgroup.rmdir)

    def _mount(self):
        run_command("mount", "--mkdir", self.device, self.mount_point)

    def discard_unsynced_writes(self):
        """All access fails until `remount`."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, XFS_IOC_GOINGDOWN, struct.pack("I", XFS_FSOP_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def remount(self):
        """After a copy, each sync adds a journal entry, whose replay would wait for the disk."""
        run_command("umount", self.mount_point)
        run_command("losetup", "--direct-io=off", self.device)
        self._mount()
        run_command("losetup", "--direct-io=on", self.device)

    def limit_operations(self, per_second):
        """0 removes the limit."""
        number = os.stat(self.device).st_rdev
        device = f"{os.major(number)}:{os.minor(number)}"
        if HAS_CGROUP_V1:
            for direction in ("read", "write"):
                path = self.cgroup / f"blkio.throttle.{direction}_iops_device"
                path.write_text(f"{device} {per_second}")
        else:
            limit = per_second or "max"
            (self.cgroup / "io.max").write_text(f"{device} riops={limit} wiops={limit}")

    def take_free_space(self):
        with (self.mount_point / "filler").open("ab") as file:
            length = SIZE_BYTES
            while length >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, length)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    length //= 2

    def release_free_space(self):
        (self.mount_point / "filler").unlink()
