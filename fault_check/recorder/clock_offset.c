// Preloaded, this adds the seconds in the file CLOCK_OFFSET_FILE to a process's wall clock. CLOCK_TAI returns the true one.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *offset_s;

__attribute__((constructor)) static void map_offset_file(void) {
    int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
    offset_s = mmap(NULL, sizeof *offset_s, PROT_READ, MAP_SHARED, descriptor, 0);
    if (offset_s == MAP_FAILED) abort();
    close(descriptor);
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    static int (*read_clock)(clockid_t, struct timespec *);
    if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int status = read_clock(clock_id == CLOCK_TAI ? CLOCK_REALTIME : clock_id, time);
    if (offset_s && (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE)) time->tv_sec += *offset_s;
    return status;
}
