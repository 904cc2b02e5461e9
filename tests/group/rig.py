"""Group services on loopback, with trainers that only add."""

import asyncio

import numpy as np
import pytest
import uvloop

from swarmfill.group import events
from swarmfill.group.io.service import GroupService
from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.net.listener import Listener


class Worker:
    """Contributes its number, weighted by its number, whenever it has a rank."""

    def __init__(self, credentials, number, values=1000, advertised=None):
        self.number, self.credentials, self.values = number, credentials, values
        self.listener = Listener("127.0.0.1:0", self.credentials)
        self.address = advertised or f"127.0.0.1:{self.listener.port}"
        self.notices, self.steps = [], {}
        self.standing, self.step = None, 0
        region = "eu" if number % 3 else "us"
        self.service = GroupService(
            self.listener, self.credentials, self.address, region, self.notice
        )
        self.listener.start()
        self.task = asyncio.create_task(self.service.run())

    def notice(self, notice):
        self.notices.append(notice)
        if isinstance(notice, events.Standing):
            self.standing = notice
            if notice.step > self.step:
                return
        elif isinstance(notice, events.Stepped):
            assert notice.step == self.step + 1
            self.step, self.steps[notice.step] = notice.step, notice
            self.service.submit(events.Applied(self.step))
        else:
            return
        if self.standing.rank is not None:
            gradient = np.full(self.values, self.number, np.float32).tobytes()
            contribution = events.Contribute(self.step, self.number, gradient)
            asyncio.get_running_loop().call_later(0.01, self.service.submit, contribution)
        elif self.standing.member:
            self.service.submit(events.Alive())

    def follow(self, source, address=None):
        self.step, sources = source.step, (address or source.address,)
        self.service.submit(events.Follow(source.standing.run, self.step, sources, 1 << 20))

    def kill(self):
        self.task.cancel()
        self.listener.close()

    def got(self, kind):
        return [notice for notice in self.notices if isinstance(notice, kind)]

    def contributors(self):
        return set(self.steps[self.step].contributors) if self.steps else set()


class Group:
    def __init__(self, folder, values=1000):
        self.values = values
        folders = throwaway_run(folder, [f"w{number}" for number in range(1, 16)])
        self.keys = {name: Credentials.load(each) for name, each in folders.items()}
        self.workers = []

    def add(self, advertised=None):
        number = len(self.workers) + 1
        self.workers.append(Worker(self.keys[f"w{number}"], number, self.values, advertised))
        return self.workers[-1]

    async def until(self, condition):
        async with asyncio.timeout(60):
            while not condition():
                for worker in self.workers:
                    if worker.task.done() and not worker.task.cancelled():
                        worker.task.result()
                await asyncio.sleep(0.01)

    async def train(self, workers):
        """Until a new step has exactly these contributors."""
        names, step = {f"w{each.number}" for each in workers}, max(each.step for each in workers)
        await self.until(lambda: all(w.step > step and w.contributors() == names for w in workers))

    async def take_turns(self, twins):
        """Two workers with one name are admitted in turn, until the later is told and killed."""
        for turn in range(1, 5):
            coming, going = twins[turn % 2], twins[1 - turn % 2]
            assert not going.got(events.Twinned)
            coming.service.submit(events.Admit())
            await self.until(lambda: coming.standing and coming.standing.member)  # noqa: B023
            await self.until(lambda: not going.standing.member)  # noqa: B023
        assert twins[1].got(events.Twinned) and not twins[0].got(events.Twinned)
        twins[1].kill()

    async def found(self, size, reduction="mean", **terms):
        founder = self.add()
        founder.service.submit(events.Found(0, reduction, size, 1000, **terms))
        await self.until(lambda: founder.standing)
        for _ in range(size - 1):
            worker = self.add()
            worker.follow(founder)
            worker.service.submit(events.Admit())
        await self.train(self.workers)
        return list(self.workers)


@pytest.fixture
def play(tmp_path):
    def run(story):
        async def main():
            group = Group(tmp_path)
            try:
                await story(group)
            finally:
                for worker in group.workers:
                    worker.kill()
            history = {}
            for worker in group.workers:
                for step, stepped in worker.steps.items():
                    update = (stepped.contributors, stepped.payload)
                    assert history.setdefault(step, update) == update

        uvloop.run(main())

    return run
