/* Fits a sending socket to its path, by what the kernel has measured. */
#include "outlet.h"

#include <netinet/in.h>

#ifndef SO_BUF_LOCK
#define SO_BUF_LOCK 72 /* Since Linux 5.15. */
#endif

enum { MIN_UNSENT_BYTES = 32 << 10, MAX_UNSENT_BYTES = 2 << 20, CAPPED_BYTES = 256 << 10 };
enum { NEAR_US = 200, PROMPT_US = 2000, LATE_US = 8000 };
static const double CPU_BOUND_RATE = 500e6;

struct tcp_info read_tcp(int fd) {
    struct tcp_info info = {0};
    getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info});
    return info;
}

/* A fast stream within a rack needs little in flight. The megabytes that the kernel would allow
   leave the cache before they are read, and BBR sets a timer for each of their packets. */
static void cap_if_near(int fd, const struct tcp_info *info, bool *capped) {
    bool near = info->tcpi_min_rtt < NEAR_US && info->tcpi_rtt < PROMPT_US;
    if (!*capped && near && info->tcpi_delivery_rate > CPU_BOUND_RATE) {
        /* Only a kernel that can lift the cap again gets one. */
        *capped = !setsockopt(fd, SOL_SOCKET, SO_BUF_LOCK, &(int){0}, sizeof(int)) &&
                  !setsockopt(fd, SOL_SOCKET, SO_SNDBUF, &(int){CAPPED_BYTES}, sizeof(int));
    } else if (*capped && info->tcpi_rtt > LATE_US) {
        *capped = setsockopt(fd, SOL_SOCKET, SO_BUF_LOCK, &(int){0}, sizeof(int)) != 0;
    }
}

double retune(int fd, bool *capped) {
    struct tcp_info info = read_tcp(fd);
    /* What the kernel has taken cannot be taken back, so give it only enough to cover our wake-up. */
    int limit = GREATER(LESSER(info.tcpi_delivery_rate * UNSENT_S, MAX_UNSENT_BYTES), MIN_UNSENT_BYTES);
    setsockopt(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &limit, sizeof limit);
    cap_if_near(fd, &info, capped);
    return info.tcpi_delivery_rate;
}

double handicap_s(int fd) {
    struct tcp_info info = read_tcp(fd);
    double window_bytes = GREATER(1.0, (double)info.tcpi_snd_cwnd * info.tcpi_snd_mss);
    double ahead_bytes = (double)info.tcpi_unacked * info.tcpi_snd_mss + info.tcpi_notsent_bytes;
    double trips = (ahead_bytes + BLOCK_BYTES) / window_bytes - 1 + 3 * (info.tcpi_lost > 0);
    return LESSER(trips, 8) * LESSER(info.tcpi_min_rtt * 1e-6 / 100, 200e-6);
}
