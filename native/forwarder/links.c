#include "links.h"

#include <math.h>
#include <stdlib.h>

#define LEAST_QUEUE_BYTES (512 * 1024)
#define NIC_QUEUE_MS 10
#define LATE_NS 1000000
#define LEAST_GBPS 1e-9 /* anything slower is down, which keeps the clocks from overflowing */

static int64_t max_ns(int64_t a, int64_t b) { return a > b ? a : b; }

static void set_wire(Wire *wire, double gbps, double queue_ms) {
    wire->ns_per_byte = gbps >= LEAST_GBPS ? 8 / gbps : 0;
    wire->depth_ns = max_ns(queue_ms * 1e6, LEAST_QUEUE_BYTES * wire->ns_per_byte);
}

static bool cross(Wire *wire, Bundle *bundle, int64_t now_ns) {
    int64_t waiting_ns = wire->free_at_ns - max_ns(bundle->due_ns, now_ns);
    if (wire->ns_per_byte == 0 || waiting_ns > wire->depth_ns) return false;
    int64_t busy_ns = 1 + (int64_t)(bundle->wire_bytes * wire->ns_per_byte);
    bundle->due_ns = wire->free_at_ns = max_ns(wire->free_at_ns, bundle->due_ns) + busy_ns;
    return true;
}

/* The gaps between independent losses are geometric: one draw a loss, not one a packet. */
static void draw_next_loss(Path *path) {
    uint64_t bits = path->random += 0x9e3779b97f4a7c15; /* SplitMix64 */
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    double uniform = (((bits ^ bits >> 31) >> 11) + 1) * 0x1p-53;
    double gap = path->loss > 0 ? log(uniform) / log1p(-path->loss) : INFINITY;
    path->packets_until_loss = gap < 0x1p63 ? (uint64_t)gap : UINT64_MAX;
}

static Fate drop(Path *path, int counter, const Bundle *bundle) {
    path->counters[counter] += bundle->packets;
    return DROP;
}

bool links_init(Links *links, uint32_t hosts, uint64_t seed) {
    size_t paths = (size_t)hosts * hosts;
    *links = (Links){hosts, calloc(2 * hosts, sizeof(Nic)), NULL, calloc(paths, sizeof(Path))};
    if (!links->nics || !links->paths) return false;
    links->uplinks = links->nics + hosts;
    for (uint32_t i = 0; i < 2 * hosts; i++) {
        pthread_mutex_init(&links->nics[i].sending, NULL);
        pthread_mutex_init(&links->nics[i].receiving, NULL);
    }
    for (size_t i = 0; i < paths; i++) links->paths[i].random = seed * paths + i;
    return true;
}

Path *links_path(Links *links, uint32_t sender, uint32_t receiver) {
    return &links->paths[(size_t)sender * links->hosts + receiver];
}

void links_set_path(Links *links, uint32_t sender, uint32_t receiver, double gbps, double rtt_ms,
                    double loss) {
    Path *path = links_path(links, sender, receiver);
    pthread_mutex_lock(&links->nics[sender].sending);
    set_wire(&path->wire, gbps, rtt_ms);
    path->up = path->wire.ns_per_byte > 0;
    path->delay_ns = rtt_ms * 1e6 / 2;
    path->loss = loss;
    draw_next_loss(path);
    pthread_mutex_unlock(&links->nics[sender].sending);
}

static void set_both_ways(Nic *nic, double gbps, double queue_ms) {
    pthread_mutex_lock(&nic->sending);
    set_wire(&nic->out, gbps, queue_ms);
    pthread_mutex_unlock(&nic->sending);
    pthread_mutex_lock(&nic->receiving);
    set_wire(&nic->in, gbps, queue_ms);
    pthread_mutex_unlock(&nic->receiving);
}

void links_set_nic(Links *links, uint32_t host, double gbps) {
    set_both_ways(&links->nics[host], gbps, NIC_QUEUE_MS);
}

void links_set_uplink(Links *links, uint32_t host, uint32_t uplink, double gbps, double queue_ms) {
    set_both_ways(&links->uplinks[uplink], gbps, queue_ms);
    links->nics[host].uplink = &links->uplinks[uplink];
}

static Fate send_locked(Nic *nic, Path *path, Bundle *bundle, int64_t now_ns) {
    if (!path->up) return DROP;
    if (bundle->packets > path->packets_until_loss) {
        if (bundle->packets > 1) {
            bundle->packets = path->packets_until_loss ? path->packets_until_loss : 1;
            return SPLIT;
        }
        draw_next_loss(path);
        return drop(path, LOST, bundle);
    }
    path->packets_until_loss -= bundle->packets;
    bundle->due_ns = now_ns;
    if (!cross(&nic->out, bundle, now_ns)) return drop(path, NIC_DROPS, bundle);
    if (!cross(&path->wire, bundle, now_ns)) return drop(path, LINK_DROPS, bundle);
    /* Nothing overtakes, even just after the delay was cut. */
    path->last_arrival_ns = max_ns(bundle->due_ns + path->delay_ns, path->last_arrival_ns + 1);
    bundle->due_ns = path->last_arrival_ns;
    return PASS;
}

Fate links_send(Links *links, Bundle *bundle, int64_t now_ns) {
    Nic *nic = &links->nics[bundle->sender];
    Path *path = links_path(links, bundle->sender, bundle->receiver);
    pthread_mutex_lock(&nic->sending);
    Fate fate = send_locked(nic, path, bundle, now_ns);
    pthread_mutex_unlock(&nic->sending);
    return fate;
}

static bool cross_locked(pthread_mutex_t *lock, Wire *wire, Bundle *bundle, int64_t now_ns) {
    pthread_mutex_lock(lock);
    bool crossed = cross(wire, bundle, now_ns);
    pthread_mutex_unlock(lock);
    return crossed;
}

Fate links_receive(Links *links, Bundle *bundle, int64_t now_ns) {
    Nic *nic = &links->nics[bundle->receiver];
    Nic *from = links->nics[bundle->sender].uplink, *to = nic->uplink;
    Path *path = links_path(links, bundle->sender, bundle->receiver);
    if (from != to && !bundle->past_uplinks) {
        bundle->past_uplinks = (!from || cross_locked(&from->sending, &from->out, bundle, now_ns)) &&
                               (!to || cross_locked(&to->receiving, &to->in, bundle, now_ns));
        return bundle->past_uplinks ? PASS : drop(path, LINK_DROPS, bundle);
    }
    bundle->past_nic = cross_locked(&nic->receiving, &nic->in, bundle, now_ns);
    return bundle->past_nic ? PASS : drop(path, NIC_DROPS, bundle);
}

Fate links_deliver(Links *links, const Bundle *bundle, int64_t now_ns) {
    Path *path = links_path(links, bundle->sender, bundle->receiver);
    if (!path->up) return DROP;
    path->counters[BYTES] += bundle->wire_bytes;
    path->counters[PACKETS] += bundle->packets;
    if (now_ns - bundle->due_ns > LATE_NS) path->counters[LATE] += bundle->packets;
    return PASS;
}
