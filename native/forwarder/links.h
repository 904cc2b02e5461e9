/* The link model: when a packet arrives, or why it does not. No I/O happens here.
 *
 *     random loss -> sender's NIC -> link queue -> delay -> shared uplinks -> receiver's NIC
 */
#pragma once
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>

/* A drop-tail queue in front of a wire. It holds no packets, only the time its work ends. */
typedef struct {
    double ns_per_byte; /* 0: the wire is down */
    int64_t depth_ns, free_at_ns;
} Wire;

enum { BYTES, PACKETS, LOST, LINK_DROPS, NIC_DROPS, LATE, COUNTERS };

/* One direction between two hosts. Its sender's `sending` lock guards all but the atomics. */
typedef struct {
    Wire wire;
    int64_t delay_ns, last_arrival_ns;
    double loss;
    uint64_t random, packets_until_loss;
    atomic_bool up;
    _Atomic uint64_t counters[COUNTERS];
} Path;

/* A host's network card, or the uplink that a region's hosts share. */
typedef struct Nic {
    pthread_mutex_t sending, receiving;
    Wire out, in;
    struct Nic *_Atomic uplink; /* NULL if its region has none */
} Nic;

typedef struct {
    uint32_t hosts;
    Nic *nics, *uplinks; /* as many of each as there are hosts */
    Path *paths; /* sender * hosts + receiver */
} Links;

/* One datagram on its way. With segmentation offload, it stands for up to 45 packets. */
typedef struct {
    int64_t due_ns;
    uint32_t wire_bytes;
    uint16_t sender, receiver, packets;
    bool past_uplinks, past_nic;
} Bundle;

typedef enum { PASS, DROP, SPLIT } Fate;

bool links_init(Links *links, uint32_t hosts, uint64_t seed);
Path *links_path(Links *links, uint32_t sender, uint32_t receiver);
void links_set_path(Links *links, uint32_t sender, uint32_t receiver, double gbps, double rtt_ms,
                    double loss);
void links_set_nic(Links *links, uint32_t host, double gbps);
/* Puts the host behind the uplink of that number, and sets that uplink's rate and queue. */
void links_set_uplink(Links *links, uint32_t host, uint32_t uplink, double gbps, double queue_ms);

/* Sets `due_ns` to the arrival at the receiver's NIC. SPLIT: a loss falls inside the bundle, and
 * nothing was sent; `packets` now says how many of its first packets share one fate. */
Fate links_send(Links *links, Bundle *bundle, int64_t now_ns);
/* Moves `due_ns` on to the end of the uplinks' queues, or else of the receiver's NIC queue. Call it
 * each time that the bundle is due, until it is `past_nic`. */
Fate links_receive(Links *links, Bundle *bundle, int64_t now_ns);
Fate links_deliver(Links *links, const Bundle *bundle, int64_t now_ns);
