// An LD_PRELOAD library that hides a pause from a process, as the freeze of a virtual machine can.
// All clocks lag by the seconds in the 8 bytes of the file that CLOCK_LAG_FILE names.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile const int64_t *lag_seconds;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
static int (*real_cond_timedwait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void load_library(void) {
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  real_cond_timedwait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  int descriptor = open(getenv("CLOCK_LAG_FILE"), O_RDONLY);
  lag_seconds = mmap(NULL, sizeof *lag_seconds, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = real_clock_gettime(clock, time);
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME) {
    time->tv_sec -= *lag_seconds;
  }
  return result;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  struct timespec real_deadline = {deadline->tv_sec + *lag_seconds, deadline->tv_nsec};
  return real_cond_timedwait(condition, mutex, &real_deadline);
}
