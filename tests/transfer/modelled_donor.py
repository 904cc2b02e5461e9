"""A donor's orders and pool, with a model of its state reader and of its streams."""

import itertools
import struct

from swarmfill.transfer import wire
from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.orders import Orders, SinkOrders
from swarmfill.transfer.serve.pool import ShardPool

SHARD = struct.Struct("<II")
"""All that a shard holds here is its number and its step."""
LAYOUT = b"layout"


class Outlet:
    def __init__(self):
        self.busy, self.done = {}, []

    def ship(self, serial, label, data, hashes, theirs):
        self.busy[serial] = data, (label[1], label[3])
        self.check()

    def check(self):
        assert all(SHARD.unpack(data) == label for data, label in self.busy.values())

    def recall(self, serial):
        """A stream may go on reading it for a while."""

    def finish(self, count):
        for serial in list(self.busy)[:count]:
            self.done.append(serial)
            del self.busy[serial]

    def shipped(self):
        done, self.done = self.done, []
        return done


class Donor:
    """The state reader hears late, and is heard late."""

    def __init__(self, slots):
        self.told, self.replies, self.reads, self.step, self.now = [], [], {}, 0, 0.0
        self.orders = Orders(itertools.count(), self.told.append)
        made = ipc.PoolMade(0, LAYOUT, 0, SHARD.size, slots, slots, slots, "")
        self.pool = self.orders.pool = ShardPool(made, memoryview(bytearray(slots * SHARD.size)))
        self.pool.resized(slots)
        self.orders.step = 0

    def listen(self):
        for message in self.told:
            if isinstance(message, ipc.Reads):
                for read in message.reads:
                    self.reads[read.serial] = read, list(zip(read.shards, read.slots, strict=True))
            elif self.reads.pop(message.serial, None):
                self.replies.append(ipc.Missed(message.serial))
        self.told.clear()

    def copy(self, count, only_due=False):
        for serial, (read, left) in list(self.reads.items()):
            due = read.exact or len(left) < len(read.shards)
            if read.exact and read.step < self.step:
                self.replies.append(ipc.Missed(serial))
                left.clear()
            while left and count and read.step <= self.step and (due or not only_due):
                (shard, slot), count = left.pop(0), count - 1
                SHARD.pack_into(self.pool.memory, slot * SHARD.size, shard, self.step)
                self.replies.append(ipc.Copied(self.step, ((serial, shard, SHARD.size, b"hash"),)))
            if not left:
                del self.reads[serial]

    def train(self):
        self.copy(1 << 30, only_due=True)
        self.step += 1
        self.replies.append(ipc.Published(self.step))

    def hear(self, count=1 << 30):
        heard, self.replies = self.replies[:count], self.replies[count:]
        for reply in heard:
            if isinstance(reply, ipc.Published):
                self.orders.step = reply.step
            else:
                (self.orders.copied if isinstance(reply, ipc.Copied) else self.orders.missed)(reply)
        self.orders.settle(self.now)

    def turn(self):
        self.hear()
        self.listen()
        self.copy(1 << 30)
        self.hear()

    def take(self, account, ticket, shards, step=0, exact=False, kept=False, **more):
        takes = (wire.Take(ticket, tuple(shards), step, exact, kept),)
        self.orders.order(account, wire.Order(1, LAYOUT, takes=takes, **more), self.now)


def joiner():
    return SinkOrders(b"join", Outlet(), 1, LAYOUT)
