// Compares the ways in which an event loop can make a log write durable. See README.md.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { WRITE_BYTES = 16 << 10, WRITE_COUNT = 3000, INTERVAL_MICROS = 500, RING_ENTRY_COUNT = 4 };
enum mode { THREAD_FDATASYNC, THREAD_DSYNC, RING_DSYNC, INLINE_DSYNC, MODE_COUNT };

static const char *const MODE_NAMES[] = {"thread+fdatasync", "thread+O_DSYNC", "io_uring+O_DSYNC", "inline+O_DSYNC"};

static enum mode current_mode;
static int file, completion_event, ring;
static void *buffer;
static off_t file_offset;
static sem_t submit_signal;
static struct io_uring_params ring_params;
static char *ring_memory;
static struct io_uring_sqe *ring_entries;

static double read_micros(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

// Includes the kernel's workers and interrupts, which the process's own CPU time omits.
static double read_system_micros(void) {
  long user, nice, system, idle, iowait, irq, softirq;
  FILE *stat = fopen("/proc/stat", "r");
  if (!stat || fscanf(stat, "cpu %ld %ld %ld %ld %ld %ld %ld", &user, &nice, &system, &idle, &iowait, &irq, &softirq) != 7)
    err(1, "cannot read /proc/stat");
  fclose(stat);
  return (user + nice + system + irq + softirq) * 1e6 / sysconf(_SC_CLK_TCK);
}

static void write_durably(void) {
  struct iovec vector = {buffer, WRITE_BYTES};
  int needs_sync = current_mode == THREAD_FDATASYNC;
  if (pwritev2(file, &vector, 1, file_offset, needs_sync ? 0 : RWF_DSYNC) != WRITE_BYTES || (needs_sync && fdatasync(file)))
    err(1, "write failed: file_offset=%ld", file_offset);
}

static void *run_writer(void *unused) {
  while (sem_wait(&submit_signal) == 0) {
    write_durably();
    eventfd_write(completion_event, 1);
  }
  return unused;
}

static void open_ring(void) {
  ring = syscall(SYS_io_uring_setup, RING_ENTRY_COUNT, &ring_params);
  if (ring < 0) err(1, "io_uring_setup failed");
  size_t ring_bytes = ring_params.sq_off.array + ring_params.sq_entries * sizeof(uint32_t);
  ring_memory = mmap(NULL, ring_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  ring_entries = mmap(NULL, sizeof *ring_entries, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  if (ring_memory == MAP_FAILED || ring_entries == MAP_FAILED ||
      syscall(SYS_io_uring_register, ring, IORING_REGISTER_EVENTFD, &completion_event, 1))
    err(1, "cannot set up the ring");
}

// One write is in flight at a time, so every slot of the zeroed submission array may name entry 0.
static void write_through_ring(void) {
  ring_entries[0] = (struct io_uring_sqe){
      .opcode = IORING_OP_WRITE, .fd = file, .off = file_offset, .addr = (uintptr_t)buffer, .len = WRITE_BYTES, .rw_flags = RWF_DSYNC};
  __atomic_fetch_add((uint32_t *)(ring_memory + ring_params.sq_off.tail), 1, __ATOMIC_RELEASE);
  if (syscall(SYS_io_uring_enter, ring, 1, 0, 0, NULL, 0) != 1) err(1, "io_uring_enter failed");
  uint32_t *head = (uint32_t *)(ring_memory + ring_params.cq_off.head);
  eventfd_t count;
  do eventfd_read(completion_event, &count);
  while (*head == __atomic_load_n((uint32_t *)(ring_memory + ring_params.cq_off.tail), __ATOMIC_ACQUIRE));
  struct io_uring_cqe *completions = (struct io_uring_cqe *)(ring_memory + ring_params.cq_off.cqes);
  int result = completions[*head % ring_params.cq_entries].res;
  if (result != WRITE_BYTES) errx(1, "ring write failed: result=%d", result);
  __atomic_fetch_add(head, 1, __ATOMIC_RELEASE);
}

static int compare_doubles(const void *left, const void *right) {
  return (*(const double *)left > *(const double *)right) - (*(const double *)left < *(const double *)right);
}

static void measure_mode(enum mode mode) {
  static double latencies[WRITE_COUNT];
  current_mode = mode;
  double process_start = read_micros(CLOCK_PROCESS_CPUTIME_ID), system_start = read_system_micros();
  for (int index = 0; index < WRITE_COUNT; index++) {
    usleep(INTERVAL_MICROS);
    file_offset = (off_t)index * WRITE_BYTES;
    double start = read_micros(CLOCK_MONOTONIC);
    eventfd_t count;
    if (mode == RING_DSYNC) {
      write_through_ring();
    } else if (mode == INLINE_DSYNC) {
      write_durably();
    } else {
      sem_post(&submit_signal);
      eventfd_read(completion_event, &count);
    }
    latencies[index] = read_micros(CLOCK_MONOTONIC) - start;
  }
  qsort(latencies, WRITE_COUNT, sizeof *latencies, compare_doubles);
  printf("%s process_us=%.0f system_us=%.0f p50_us=%.0f p99_us=%.0f\n", MODE_NAMES[mode],
         (read_micros(CLOCK_PROCESS_CPUTIME_ID) - process_start) / WRITE_COUNT,
         (read_system_micros() - system_start) / WRITE_COUNT, latencies[WRITE_COUNT / 2], latencies[WRITE_COUNT * 99 / 100]);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 2) errx(2, "usage: submit DIRECTORY");
  file = open(arguments[1], O_TMPFILE | O_WRONLY | O_DIRECT, 0600);
  if (file < 0) err(1, "cannot create a file: directory=%s", arguments[1]);
  buffer = memset(aligned_alloc(4096, WRITE_BYTES), 1, WRITE_BYTES);
  // Like a prepared segment, the file is written once, so that later syncs change no metadata.
  for (file_offset = 0; file_offset < (off_t)WRITE_COUNT * WRITE_BYTES; file_offset += WRITE_BYTES) write_durably();
  completion_event = eventfd(0, 0);
  sem_init(&submit_signal, 0, 0);
  pthread_t writer;
  pthread_create(&writer, NULL, run_writer, NULL);
  open_ring();
  for (int run = 0; run < 3 * MODE_COUNT; run++) measure_mode(run % MODE_COUNT);
}
