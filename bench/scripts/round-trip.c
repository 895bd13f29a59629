/*
 * Measures what a network permits without Epochstore: an open loop of TCP round trips that do no work. See docs/scale.md.
 *
 * build: gcc -O2 -o round-trip round-trip.c -lm
 * usage: round-trip PORT                                      serves until it is killed
 *        round-trip PORT RATE START_SECONDS SECONDS HOST...   sends RATE requests a second, each to a random HOST
 *
 * The client prints "WINDOW LATENCY_MICROS COUNT" for each 5 s window since START_SECONDS (Unix time), so the outputs of
 * several clients can be summed. Latency counts from the intended start. An unanswered request is in no line.
 */
#define _GNU_SOURCE
#include <err.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

/* About the sizes of a GET in workloads/fleet.json. Both messages start with the request's intended start time. */
enum { REQUEST_BYTES = 48, RESPONSE_BYTES = 3000 };
enum { WINDOW_SECONDS = 5, BUCKET_MICROS = 100, BUCKET_COUNT = 20000, MAX_EVENTS = 256, MAX_BATCH = 64 };

static int epoll_fd;
static double buffer[MAX_BATCH * RESPONSE_BYTES / sizeof(double)];

static int check_result(int result, const char *call) {
    if (result < 0) err(1, "%s", call);
    return result;
}

static double read_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void watch_socket(int fd, int message_bytes) {
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    setsockopt(fd, SOL_SOCKET, SO_RCVLOWAT, &message_bytes, sizeof(int));
    struct epoll_event event = {.events = EPOLLIN, .data.fd = fd};
    check_result(epoll_ctl(epoll_fd, EPOLL_CTL_ADD, fd, &event), "epoll_ctl");
}

/* Reads the complete messages that have arrived into buffer, and returns their number. Closes fd at its end. */
static int read_messages(int fd, int message_bytes) {
    int available_bytes = 0;
    ioctl(fd, FIONREAD, &available_bytes);
    int count = fmax(1, fmin(MAX_BATCH, available_bytes / message_bytes));
    if (recv(fd, buffer, count * message_bytes, MSG_WAITALL) == count * message_bytes) return count;
    close(fd);
    return 0;
}

static int open_socket(const char *host, const char *port) {
    struct addrinfo *address, hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM, .ai_flags = AI_PASSIVE};
    if (getaddrinfo(host, port, &hints, &address) != 0) errx(1, "cannot resolve host=%s port=%s", host, port);
    int fd = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
    if (host != NULL) {
        check_result(connect(fd, address->ai_addr, address->ai_addrlen), host);
    } else {
        setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
        check_result(bind(fd, address->ai_addr, address->ai_addrlen), "bind");
        check_result(listen(fd, SOMAXCONN), "listen");
    }
    freeaddrinfo(address);
    return fd;
}

static void serve_requests(const char *port) {
    static double responses[sizeof(buffer) / sizeof(double)];
    int listener_fd = open_socket(NULL, port);
    watch_socket(listener_fd, 1);
    for (struct epoll_event events[MAX_EVENTS];;) {
        for (int index = epoll_wait(epoll_fd, events, MAX_EVENTS, -1) - 1; index >= 0; index--) {
            int fd = events[index].data.fd;
            if (fd == listener_fd) {
                watch_socket(check_result(accept(fd, NULL, NULL), "accept"), REQUEST_BYTES);
                continue;
            }
            int count = read_messages(fd, REQUEST_BYTES);
            for (int message = 0; message < count; message++) {
                responses[message * RESPONSE_BYTES / sizeof(double)] = buffer[message * REQUEST_BYTES / sizeof(double)];
            }
            if (count > 0) send(fd, responses, count * RESPONSE_BYTES, 0);
        }
    }
}

static void offer_load(const char *port, double rate, double start_seconds, int seconds, char **hosts, int host_count) {
    int window_count = (seconds + WINDOW_SECONDS - 1) / WINDOW_SECONDS, fds[host_count];
    int(*counts)[BUCKET_COUNT] = calloc(window_count, sizeof(*counts));
    for (int index = 0; index < host_count; index++) {
        fds[index] = open_socket(hosts[index], port);
        watch_socket(fds[index], RESPONSE_BYTES);
    }
    srand48(getpid() ^ (long)(read_seconds() * 1e6));
    double request[REQUEST_BYTES / sizeof(double)] = {0}, next_seconds = 0, now_seconds;
    while ((now_seconds = read_seconds() - start_seconds) < seconds + 1) {
        for (; next_seconds <= now_seconds && next_seconds < seconds; next_seconds -= log(1 - drand48()) / rate) {
            request[0] = next_seconds;
            send(fds[lrand48() % host_count], request, REQUEST_BYTES, 0);
        }
        struct epoll_event events[MAX_EVENTS];
        struct timespec timeout = {.tv_nsec = 1e9 * (next_seconds < seconds ? fmin(0.1, next_seconds - now_seconds) : 0.1)};
        for (int index = epoll_pwait2(epoll_fd, events, MAX_EVENTS, &timeout, NULL) - 1; index >= 0; index--) {
            for (int message = read_messages(events[index].data.fd, RESPONSE_BYTES) - 1; message >= 0; message--) {
                double sent_seconds = buffer[message * RESPONSE_BYTES / sizeof(double)];
                double micros = 1e6 * (read_seconds() - start_seconds - sent_seconds);
                counts[(int)sent_seconds / WINDOW_SECONDS][(int)fmax(0, fmin(BUCKET_COUNT - 1, micros / BUCKET_MICROS))]++;
            }
        }
    }
    for (int window = 0; window < window_count; window++) {
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            if (counts[window][bucket] > 0) printf("%d %d %d\n", window, bucket * BUCKET_MICROS, counts[window][bucket]);
        }
    }
}

int main(int argument_count, char **arguments) {
    signal(SIGPIPE, SIG_IGN);
    epoll_fd = check_result(epoll_create1(0), "epoll_create1");
    if (argument_count == 2) {
        serve_requests(arguments[1]);
    } else if (argument_count > 5 && atof(arguments[2]) > 0 && atoi(arguments[4]) > 0) {
        offer_load(arguments[1], atof(arguments[2]), atof(arguments[3]), atoi(arguments[4]), arguments + 5, argument_count - 5);
    } else {
        errx(2, "usage: round-trip PORT [RATE START_SECONDS SECONDS HOST...], with a positive RATE and SECONDS");
    }
}
