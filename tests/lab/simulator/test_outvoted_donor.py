"""Joiners that have copied a flipped bit, whose donor is repaired before they are heard."""

from tests.lab.simulator.staging import flip, group, hosts, listen, run_briskly_until, take_steps


def test_two_copies_of_a_donors_flip_do_not_pass_for_another_program():
    world = group("a", transfer_s=1.5, discovery=False)
    take_steps(world, 3)
    world.fault("the joiners", "come in crowds")
    first = [world.join(each, ["w0"]) for each in hosts("aa", 1)]
    run_briskly_until(world, lambda: all(each.life.member for each in first))
    flip(world, "w0")
    said, later = listen(world), [world.join(each, ["w0"]) for each in hosts("aa", 3)]
    world.timeline.run(0.5)
    for each in later:
        world.pause(each.name, 4, trainer_only=True)
    world.run_until(lambda: said("fails") or all(w.training for w in later), "they did not join")
    assert not said("fails") and not any(each.corrupt for each in later)
