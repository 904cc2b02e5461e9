"""Pairs of runs that look alike to whoever must decide, and that call for opposite decisions."""

from swarmfill.group.leader import selecting
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.nats import one_open
from tests.lab.simulator.staging import group, next_step, run_briskly_until, take_steps, view


def evidence(monkeypatch, story, *arguments):
    """What the leader had when it decided the story's step, with each root as a mere number."""
    seen, select = {}, selecting.select

    def noting(at, proven_ranks, total, remarks, others, skipped):
        claims, numbers = [*selecting._claims(at, total, remarks), *others], {}
        claims = [
            each._replace(root=numbers.setdefault(each.root, len(numbers))) for each in claims
        ]
        seen[at.step] = at.slots, proven_ranks, claims, skipped
        return select(at, proven_ranks, total, remarks, others, skipped)

    with monkeypatch.context() as patch:
        patch.setattr(selecting, "select", noting)
        world, step = story(*arguments)
        run_briskly_until(world, lambda: view(world).step > step)
    return seen[step], bool(world.checker.truth.excuses)


def test_the_only_proven_members_flip_looks_like_a_misbuilt_newcomer(monkeypatch):
    def story(faulty):
        take_steps(world := group("a", step_s=1.5, transfer_s=0.05), 3)
        next_step(world)
        world.timeline.run(0.05)
        newcomer = world.join(Host("new"))
        run_briskly_until(world, lambda: newcomer.life.member)
        if faulty == "new":
            newcomer.defect = "apply"
        else:
            world.workers["w0"].flip_in_apply()
        world.fault(faulty, "will differ")
        return world, view(world).step + 1

    flip, misbuild = (evidence(monkeypatch, story, name) for name in ("w0", "new"))
    assert flip[0] == misbuild[0] and (flip[1], misbuild[1]) == (True, False)


def test_juniors_of_another_program_look_like_the_survivors_of_two_deaths(monkeypatch):
    def story(differ):
        take_steps(world := group("aaaaa"), 20)
        next_step(world)
        at = view(world)
        seniors = at.proven_members[:2]
        for name, worker in world.workers.items():
            worker.differs_at = at.step + 1 if differ and name not in seniors else None
        world.fault("the juniors", "may differ")
        next_step(world)
        for name in seniors:
            world.pause(name, 60) if differ else world.kill(name, silent=True)
        return world, at.step + 1

    program, deaths = (evidence(monkeypatch, story, differ) for differ in (True, False))
    assert program[0] == deaths[0] and (program[1], deaths[1]) == (True, False)


def test_a_lab_that_looks_dead_to_the_hung_open_member_may_be_training():
    world, lab = one_open("xyyyyx"), ("h1", "h2", "h3", "h4")
    world.pause("w0", 25, trainer_only=True)
    world.timeline.run(10)
    world.cut(lab, world.workers.keys() - {*lab})
    step = view(world).step
    world.timeline.run(25)
    assert view(world).step > step + 10 and world.workers["w0"].node.view.step <= step + 1
