"""Two ways to keep a node's documents out of the page cache. Neither changes a setting of the machine."""

import ctypes
import errno
import mmap
import os
import re
import time
from contextlib import suppress
from pathlib import Path

from node_sampler import measure_directory_bytes, read_fields

EVICTION_INTERVAL_SECONDS = 1
SYS_PIDFD_OPEN, SYS_PROCESS_MADVISE = 434, 440
MADV_PAGEOUT = 21
IOV_MAX = 1024
SEGMENT_MAPPING_PATTERN = re.compile(r"^(\w+)-(\w+) \S+ 0+ \S+ \d+ +(.*\.(?:segment|wal))$", re.MULTILINE)

DATA_TO_CACHE_RATIO = 6
MIN_PAGE_CACHE_BYTES = 512 << 20
BALLOON_CHUNK_BYTES = 32 << 20
BALLOON_INTERVAL_SECONDS = 0.05
DATA_SIZE_INTERVAL_SECONDS = 10

LIBC = ctypes.CDLL(None, use_errno=True)


def check_result(function_name: str, result: int) -> None:
    if result < 0:
        raise OSError(ctypes.get_errno(), f"{function_name}: {os.strerror(ctypes.get_errno())}")


def read_residency(descriptor: int) -> int:
    """Returns an integer whose byte N is 1 if page N of the file is in the page cache."""
    with mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY) as mapping:
        flags = ctypes.create_string_buffer(-(-len(mapping) // mmap.PAGESIZE))
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        check_result("mincore", LIBC.mincore(address, ctypes.c_size_t(len(mapping)), flags))
        return int.from_bytes(flags.raw, "little")


def evict_pages(pid_descriptor: int, address: int, descriptor: int, pages: int) -> None:
    """Evicts `pages`, in the form of `read_residency`, of a file that the process has mapped at `address`."""
    runs = re.finditer(b"\x01+", pages.to_bytes(-(-pages.bit_length() // 8), "little"))
    ranges = [(run.start() * mmap.PAGESIZE, len(run[0]) * mmap.PAGESIZE) for run in runs]
    # fadvise skips the pages that are in a page table, and MADV_PAGEOUT skips the others.
    for index in range(0, len(ranges), IOV_MAX):
        words = [word for offset, length in ranges[index : index + IOV_MAX] for word in (address + offset, length)]
        vectors = (ctypes.c_size_t * len(words))(*words)
        count = ctypes.c_size_t(len(words) // 2)
        result = LIBC.syscall(SYS_PROCESS_MADVISE, pid_descriptor, vectors, count, MADV_PAGEOUT, 0)
        # ENOMEM: the node has unmapped the segment meanwhile.
        if ctypes.get_errno() != errno.ENOMEM:
            check_result("process_madvise", result)
        ctypes.set_errno(0)
    for offset, length in ranges:
        os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_DONTNEED)


def evict_segments(pid: int) -> None:
    """Evicts each page of the node's sealed segments 1 to 2 s after it was cached. Needs CAP_SYS_NICE.

    The delay keeps a prefetched page until its use, as the kernel would.
    """
    pid_descriptor = LIBC.syscall(SYS_PIDFD_OPEN, pid, 0)
    check_result("pidfd_open", pid_descriptor)
    retained_pages: dict[str, int] = {}
    while True:
        previous_pages, retained_pages = retained_pages, {}
        for address, _, path in SEGMENT_MAPPING_PATTERN.findall(Path(f"/proc/{pid}/maps").read_text()):
            with suppress(FileNotFoundError), open(path, "rb") as file:
                resident_pages = read_residency(file.fileno())
                expired_pages = resident_pages & previous_pages.get(path, 0)
                evict_pages(pid_descriptor, int(address, 16), file.fileno(), expired_pages)
                retained_pages[path] = resident_pages & ~expired_pages
        time.sleep(EVICTION_INTERVAL_SECONDS)


def resize_balloon(chunks: list[mmap.mmap], page_cache_bytes: int) -> None:
    while True:
        excess_bytes = (read_fields(Path("/proc/meminfo"))["MemAvailable"] << 10) - page_cache_bytes
        if excess_bytes > 0:
            flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE
            chunks.append(mmap.mmap(-1, BALLOON_CHUNK_BYTES, flags))
        elif excess_bytes < -2 * BALLOON_CHUNK_BYTES and chunks:
            chunks.pop().close()
        else:
            return


def limit_page_cache(data_directory: Path, page_cache_bytes: int | None) -> None:
    """Occupies all memory but `page_cache_bytes`, or a sixth of the data. For a dedicated machine without swap."""
    Path("/proc/self/oom_score_adj").write_text("1000")
    chunks: list[mmap.mmap] = []
    while True:
        default_bytes = max(MIN_PAGE_CACHE_BYTES, measure_directory_bytes(data_directory) // DATA_TO_CACHE_RATIO)
        for _ in range(int(DATA_SIZE_INTERVAL_SECONDS / BALLOON_INTERVAL_SECONDS)):
            resize_balloon(chunks, page_cache_bytes or default_bytes)
            time.sleep(BALLOON_INTERVAL_SECONDS)
