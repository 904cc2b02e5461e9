"""Who holds which shards of a part group that several donors share."""

import itertools
from collections import Counter

from swarmfill.transfer.fetch.deal import stripes


def test_spare_room_covers_every_shard_twice_however_uneven_the_shares():
    for counts in itertools.product(range(7), repeat=5):
        if sum(counts) == 12:
            holds = stripes(range(12), dict(enumerate(counts)), dict.fromkeys(range(5), 6))
            holders = Counter(shard for own in holds.values() for shard in {*own})
            assert min(holders[shard] for shard in range(12)) >= 2, counts
