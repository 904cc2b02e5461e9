#define _GNU_SOURCE
#include "lane.h"

#include <errno.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#include <linux/if_ether.h>
#include <linux/if_packet.h>

#include "schedule.h"

#define BATCH 64
#define MESSAGE_BYTES 512
/* A wake-up costs more than a packet. So a busy lane works once a tick, and rounds times to it. */
#define TICK_NS 150000
/* While it carries only long paths, its tick is a share of the shortest one's delay. */
#define LONGEST_TICK_NS 500000
#define TICKS_IN_DELAY 8
#define SHORTEST_KEPT_NS 50000000

_Atomic uint64_t lane_overruns;

typedef struct {
    const Hub *hub;
    Queue headers, copies;
    int frames_fd;
    uint32_t last_id;
    int64_t tick_ns, tick_until_ns;
    Schedule schedule;
    Verdict verdicts[BATCH];
    size_t verdict_count;
    struct mmsghdr reads[BATCH];
    struct iovec vectors[BATCH];
    _Alignas(8) uint8_t messages[BATCH][MESSAGE_BYTES], copy[MESSAGE_BYTES + 65536];
} Lane;

static void need(bool ok) {
    if (ok) return;
    perror("swarmfill: the lab's forwarder stops");
    _exit(1);
}

static int64_t clock_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static void send_verdicts(Lane *lane) {
    need(queue_send(lane->headers, lane->verdicts, lane->verdict_count));
    lane->verdict_count = 0;
}

static void rule(Lane *lane, uint32_t id, uint32_t verdict) {
    if (lane->verdict_count == BATCH) send_verdicts(lane);
    lane->verdicts[lane->verdict_count++] = queue_verdict(lane->headers, id, verdict);
}

/* Takes a bundle out of the kernel. Returns its bytes, or NULL if they could not be had. */
static const uint8_t *take_out(Lane *lane, uint32_t id, const Datagram *datagram) {
    rule(lane, id, NF_QUEUE_NR(lane->copies.number));
    send_verdicts(lane);
    ssize_t bytes = recv(lane->copies.fd, lane->copy, sizeof lane->copy, MSG_DONTWAIT);
    Queued packet;
    if (bytes < 0 || !queue_parse(lane->copy, bytes, &packet)) return NULL;
    Verdict verdict = queue_verdict(lane->copies, packet.id, NF_DROP);
    need(queue_send(lane->copies, &verdict, 1));
    return packet.count == datagram->header_bytes + datagram->payload_bytes ? packet.bytes : NULL;
}

/* Sends on each run of packets between a bundle's losses. Only TCP can be cut. */
static void split(Lane *lane, uint32_t id, const Datagram *datagram, Bundle run, int64_t now_ns) {
    const uint8_t *bytes = take_out(lane, id, datagram);
    if (!bytes) lane_overruns++;
    for (unsigned first = 0; bytes && first < datagram->packets;) {
        run.wire_bytes = datagram_wire_bytes(datagram, first, run.packets);
        Fate fate = links_send(lane->hub->links, &run, now_ns);
        if (fate == SPLIT) continue;
        if (fate == PASS && datagram->ports) {
            Frame *frame = datagram_cut(datagram, bytes, first, run.packets);
            Cargo cargo = {.serial = datagram->serial + first, .frame = frame};
            need(frame && schedule_add(&lane->schedule, run, cargo, datagram->ports));
        }
        first += run.packets;
        run.packets = datagram->packets - first;
    }
}

static void fit_tick(Lane *lane, const Path *path, int64_t now_ns) {
    int64_t tick_ns = path->delay_ns / TICKS_IN_DELAY;
    tick_ns = tick_ns < TICK_NS ? TICK_NS : tick_ns > LONGEST_TICK_NS ? LONGEST_TICK_NS : tick_ns;
    if (tick_ns <= lane->tick_ns || now_ns > lane->tick_until_ns)
        lane->tick_ns = tick_ns, lane->tick_until_ns = now_ns + SHORTEST_KEPT_NS;
}

static void admit(Lane *lane, const Queued *packet, int64_t now_ns) {
    uint32_t skipped = packet->id - lane->last_id - 1;
    if (skipped) lane_overruns += skipped;
    lane->last_id = packet->id;

    Links *links = lane->hub->links;
    Datagram datagram = {0};
    bool readable = datagram_read(packet->bytes, packet->count, &datagram);
    uint32_t sender = datagram.source - lane->hub->first_address;
    uint32_t receiver = datagram.destination - lane->hub->first_address;
    Bundle bundle = {.sender = sender,
                     .receiver = receiver,
                     .packets = datagram.packets,
                     .wire_bytes = datagram_wire_bytes(&datagram, 0, datagram.packets)};
    bool known = readable && sender < links->hosts && receiver < links->hosts;
    if (known) fit_tick(lane, links_path(links, sender, receiver), now_ns);
    Fate fate = known ? links_send(links, &bundle, now_ns) : DROP;
    Cargo cargo = {.id = packet->id, .serial = datagram.serial};
    if (fate == PASS) need(schedule_add(&lane->schedule, bundle, cargo, datagram.ports));
    else if (fate == SPLIT) split(lane, packet->id, &datagram, bundle, now_ns);
    else rule(lane, packet->id, NF_DROP);
}

static int admit_arrivals(Lane *lane) {
    int count = recvmmsg(lane->headers.fd, lane->reads, BATCH, MSG_DONTWAIT, NULL);
    int64_t now_ns = clock_ns();
    for (int i = 0; i < count; i++) {
        Queued packet;
        if (queue_parse(lane->messages[i], lane->reads[i].msg_len, &packet))
            admit(lane, &packet, now_ns);
    }
    send_verdicts(lane);
    return count < 0 ? 0 : count;
}

static void release(Lane *lane, const Held *held, Fate fate) {
    const Frame *frame = held->cargo.frame;
    if (!frame) {
        rule(lane, held->cargo.id, fate == PASS ? NF_ACCEPT : NF_DROP);
    } else if (fate == PASS) {
        send_verdicts(lane); /* Those packets are ahead of this one. */
        int device = lane->hub->first_device + held->bundle.receiver;
        struct sockaddr_ll to = {AF_PACKET, htons(ETH_P_IP), device};
        if (sendto(lane->frames_fd, frame->bytes, frame->count, 0, (void *)&to, sizeof to) < 0)
            lane_overruns++;
    }
}

static int release_due(Lane *lane) {
    Links *links = lane->hub->links;
    int64_t now_ns = clock_ns();
    int count = 0;
    for (Held *held; count < BATCH && (held = schedule_first(&lane->schedule));) {
        Bundle *bundle = &held->bundle;
        if (bundle->due_ns > now_ns + TICK_NS / 2) break;
        if (!bundle->past_nic && links_receive(links, bundle, now_ns) == PASS) {
            schedule_postponed(&lane->schedule);
            continue;
        }
        release(lane, held, bundle->past_nic ? links_deliver(links, bundle, now_ns) : DROP);
        schedule_remove_first(&lane->schedule);
        count++;
    }
    send_verdicts(lane);
    return count;
}

static void wait_for_work(Lane *lane) {
    const Held *first = schedule_first(&lane->schedule);
    int64_t wait_ns = first ? first->bundle.due_ns - clock_ns() - TICK_NS / 2 : 0;
    if (first && wait_ns <= 0) return;
    struct timespec timeout = {wait_ns / 1000000000, wait_ns % 1000000000};
    ppoll(&(struct pollfd){lane->headers.fd, POLLIN}, 1, first ? &timeout : NULL, NULL);
}

static void *run(void *argument) {
    Lane *lane = argument;
    /* Where allowed, a busy machine delays the hosts' programs and not the wires. */
    pthread_setschedparam(pthread_self(), SCHED_FIFO, &(struct sched_param){1});
    prctl(PR_SET_TIMERSLACK, TICK_NS / 10);
    for (;;) {
        int released = release_due(lane), arrived = admit_arrivals(lane);
        if (released == BATCH || arrived == BATCH) continue;
        if (released + arrived > 1) nanosleep(&(struct timespec){0, lane->tick_ns}, NULL);
        else wait_for_work(lane);
    }
    return NULL;
}

int lane_start(const Hub *hub, Queue headers, Queue copies, int frames_fd) {
    Lane *lane = calloc(1, sizeof *lane);
    if (!lane) return ENOMEM;
    lane->hub = hub;
    lane->headers = headers;
    lane->copies = copies;
    lane->frames_fd = frames_fd;
    for (int i = 0; i < BATCH; i++) {
        lane->vectors[i] = (struct iovec){lane->messages[i], MESSAGE_BYTES};
        lane->reads[i].msg_hdr = (struct msghdr){.msg_iov = &lane->vectors[i], .msg_iovlen = 1};
    }
    pthread_t thread;
    int error = pthread_create(&thread, NULL, run, lane);
    if (error) free(lane);
    return error;
}
