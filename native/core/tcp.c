/* Fits a sending socket to its path, by what the kernel has measured. */
#include "outlet.h"

#include <netinet/in.h>

#ifndef SO_BUF_LOCK
#define SO_BUF_LOCK 72 /* Since Linux 5.15. */
#endif

enum { MIN_UNSENT_BYTES = 32 << 10, MAX_UNSENT_BYTES = 2 << 20, CAPPED_BYTES = 384 << 10 };
enum { NEAR_US = 200, PROMPT_US = 2000, LATE_US = 8000, FAR_US = 15000, COLLAPSE = 8 };
static const double CPU_BOUND_RATE = 500e6, SHORTEST_TURN_S = 0.001, LONGEST_TURN_S = 0.008;

struct tcp_info read_tcp(int fd) {
    struct tcp_info info = {0};
    getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info});
    return info;
}

Path read_path(int fd) {
    struct tcp_info info = read_tcp(fd);
    return (Path){(uint64_t)info.tcpi_delivered * info.tcpi_snd_mss, info.tcpi_bytes_acked, info.tcpi_bytes_retrans,
                  info.tcpi_rtt, info.tcpi_min_rtt, info.tcpi_unacked, info.tcpi_last_data_sent < 200};
}

/* Linux halves the window for each timeout without traffic, unless BBR is in charge. */
bool closes_when_idle(int fd) {
    char name[17] = "";
    getsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, name, &(socklen_t){sizeof name - 1});
    return strncmp(name, "bbr", 3);
}

static bool set_option(int fd, int name, int value) { return !setsockopt(fd, SOL_SOCKET, name, &value, sizeof value); }

static void set_congestion(int fd, const char *name) { setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, name, strlen(name)); }

/* A fast stream within a rack needs little in flight, and the megabytes that the kernel would allow
   leave the cache before they are read. So small a window also makes BBR needless, whose pacing
   sets a timer for each packet. Every kernel has Reno, and lets anyone choose it. */
static void cap_while_near(int fd, const struct tcp_info *info, Tuning *tuning) {
    bool near = info->tcpi_min_rtt < NEAR_US && info->tcpi_rtt < PROMPT_US;
    if (!tuning->capped && near && info->tcpi_delivery_rate > CPU_BOUND_RATE) {
        socklen_t room = sizeof tuning->congestion - 1;
        /* Only a kernel that can lift the cap again gets one. */
        tuning->capped = !getsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, tuning->congestion, &room) &&
                         set_option(fd, SO_BUF_LOCK, 0) && set_option(fd, SO_SNDBUF, CAPPED_BYTES);
        if (tuning->capped) set_congestion(fd, "reno");
    } else if (tuning->capped && info->tcpi_rtt > LATE_US) {
        tuning->capped = !set_option(fd, SO_BUF_LOCK, 0);
        set_congestion(fd, tuning->congestion);
    }
}

void limit_unsent(int fd, int bytes) { setsockopt(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &bytes, sizeof bytes); }

double retune(int fd, Tuning *tuning) {
    struct tcp_info info = read_tcp(fd);
    /* What the kernel has taken cannot be taken back, so give it only enough to cover our wake-up. */
    tuning->turn_s = GREATER(LESSER(info.tcpi_min_rtt * 1e-6 / 8, LONGEST_TURN_S), SHORTEST_TURN_S);
    tuning->unsent_bytes = GREATER(LESSER(info.tcpi_delivery_rate * UNSENT_S, MAX_UNSENT_BYTES), MIN_UNSENT_BYTES);
    limit_unsent(fd, tuning->unsent_bytes);
    cap_while_near(fd, &info, tuning);
    return info.tcpi_delivery_rate;
}

static void start_bbr_anew(int fd) {
    char name[17] = "";
    if (getsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, name, &(socklen_t){sizeof name - 1}) || strncmp(name, "bbr", 3)) return;
    /* A route may have given it an algorithm that this process could leave and not return to. */
    int trial = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    bool allowed = trial >= 0 && !setsockopt(trial, IPPROTO_TCP, TCP_CONGESTION, name, strlen(name));
    if (trial >= 0) close(trial);
    if (allowed) set_congestion(fd, "reno"), set_congestion(fd, name);
}

/* BBR is made for a steady flow. It holds a burst to the rate at which the last one trailed off, and
   every 10 s it all but stops for 0.2 s. A new start forgets both, and keeps the window. */
void restart_bbr(int fd) {
    /* It may be repairing a loss, and would forget the window to return to. */
    if (!read_tcp(fd).tcpi_unacked) start_bbr_anew(fd);
}

/* BBR remembers a rate for ten round trips, which a far stream of short bursts may spend idle. The one
   packet that it sends after a timeout then becomes its rate, which grows by a quarter in eight trips. */
void revive_bbr(int fd, double *best_rate) {
    struct tcp_info info = read_tcp(fd);
    bool is_held = info.tcpi_min_rtt > FAR_US && (info.tcpi_notsent_bytes || info.tcpi_lost);
    *best_rate = GREATER(*best_rate, (double)LESSER(info.tcpi_delivery_rate, info.tcpi_max_pacing_rate));
    if (!is_held || info.tcpi_pacing_rate * COLLAPSE > *best_rate) return;
    *best_rate /= 4; /* The path may really have slowed. */
    start_bbr_anew(fd);
}

bool is_recovering(int fd) {
    struct tcp_info info = read_tcp(fd);
    return info.tcpi_ca_state == TCP_CA_Loss && info.tcpi_unacked;
}

double handicap_s(int fd) {
    struct tcp_info info = read_tcp(fd);
    double window_bytes = GREATER(1.0, (double)info.tcpi_snd_cwnd * info.tcpi_snd_mss);
    double ahead_bytes = (double)info.tcpi_unacked * info.tcpi_snd_mss + info.tcpi_notsent_bytes;
    double trips = (ahead_bytes + BLOCK_BYTES) / window_bytes - 1 + 3 * (info.tcpi_lost > 0);
    return LESSER(trips, 8) * LESSER(info.tcpi_min_rtt * 1e-6 / 100, 200e-6);
}
