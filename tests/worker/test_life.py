"""Races in a worker's life, played against a scripted world."""

import itertools

import msgspec
import pytest

from swarmfill.errors import CredentialsError, JoinRefused, NotReproducible, WorkerClosed
from swarmfill.group import events
from swarmfill.worker import effects
from swarmfill.worker.life import Life
from swarmfill.worker.life.phases import Phase
from tests.worker.world import RUN, World, commit, member, root, standing, stepped


def test_a_joiner_replays_and_is_checked_before_it_asks_or_serves():
    world, life = World(snapshot=5, head=9), Life()
    world.run(life.join())
    order = [type(getattr(effect, "command", effect)) for effect in world.seen]
    assert order.index(effects.Hash) < order.index(effects.Publish) < order.index(events.Admit)
    assert (life.step, life.member, life.rank) == (9, True, None)


class RollingWorld(World):
    """The state comes in parts, and passes its check at the first step."""

    def pull(self, effect):
        return effects.Loaded(RUN, super().pull(effect).step, None)

    def check(self, effect):
        return effects.Checked(True)


@pytest.mark.parametrize(("backlog", "applied_first"), [(0, 0), (1, 0), (4, 4)])
def test_a_checked_joiner_applies_one_last_update_while_the_group_votes(backlog, applied_first):
    world, life = RollingWorld(snapshot=5, head=5 + backlog), Life()
    world.run(life.join())
    order = [type(getattr(effect, "command", effect)) for effect in world.seen]
    before = order[: order.index(events.Admit)]
    assert effects.Check in before and before.count(effects.Apply) == applied_first
    assert (life.step, life.member) == (5 + backlog, True)


@pytest.mark.parametrize("standby", [False, True])
def test_a_checked_joiner_takes_its_seal_while_the_group_votes(standby):
    world, life = RollingWorld(), Life()
    world.check = lambda effect: None if world.news else effects.Checked(True)
    world.fetch = lambda effect: None
    world.run(life.join(standby))
    order = [type(getattr(effect, "command", effect)) for effect in world.seen]
    assert (events.Admit in order[: order.index(effects.Seal)]) != standby


@pytest.mark.parametrize("has_started", [True, False])
def test_one_that_is_admitted_during_its_seal_waits_for_the_start_and_notes_the_phase(has_started):
    def seal(_):
        world.news = [msgspec.structs.replace(standing(5), started=has_started)]

    def receive(effect):
        if effect.timeout_s is None and not world.news:
            return [standing(5)]
        return World.receive(world, effect)

    world, life = RollingWorld(), Life()
    world.check = lambda effect: None if world.news else effects.Checked(True)
    world.fetch, world.seal, world.receive = lambda effect: None, seal, receive
    world.run(life.join())
    assert life.standing.started and effects.Clock("admit") in world.seen


def test_a_replay_that_gives_other_bytes_is_never_admitted():
    world = World(snapshot=5, head=6)
    world.hash = lambda effect: b"other"
    with pytest.raises(NotReproducible, match="same bits"):
        world.run(Life().join())
    assert not world.told(events.Admit)


def test_one_corrupt_witness_costs_no_second_pull():
    world, life = World(snapshot=5, head=6), Life()
    world.witness = lambda effect: (6, [b"flipped", root(6), root(6)][: effect.count])
    world.run(life.join())
    assert (life.member, life.pulls) == (True, 1)


def test_a_joiner_that_finds_no_witness_answers_an_audit_and_tries_again():
    world, life = World(snapshot=5, head=5), Life()
    tell, witness = world.tell, world.witness

    def step_before_admission(effect):
        if isinstance(effect.command, events.Admit):
            world.head = 6
            world.news.append(stepped(6))
        tell(effect)

    def refuse_until_heard(effect):
        if any(each.root == root(7) for each in world.told(events.RootReport)):
            return witness(effect)
        if world.head == 6:
            world.head = 7
            world.news += [standing(7, sole_proven_member="w0"), stepped(7)]
        return JoinRefused("no proven member vouched")

    world.tell, world.witness = step_before_admission, refuse_until_heard
    world.run(life.join())
    assert (life.step, life.member, life.pulls) == (7, True, 1)


def test_a_joiner_that_finds_no_witness_tries_for_a_while_and_is_then_refused():
    world = World(snapshot=5, head=6)
    world.witness = lambda effect: JoinRefused("no proven member vouched")
    with pytest.raises(JoinRefused, match="no proven member vouched"):
        world.run(Life().join())
    assert 10 < world.clock(None) < 11


def test_a_joiner_does_not_blame_its_apply_for_a_donor_that_was_outvoted():
    world = World(snapshot=5, head=5)
    pull = world.pull

    def outvoted(effect):
        world.seen.clear()  # Each pull is of a newcomer.
        return pull(effect)

    def admit(effect):
        if isinstance(effect.command, events.Admit):
            world.news.append(events.AuditResult(5, b"other", seconded=0))

    world.pull, world.tell = outvoted, admit
    with pytest.raises(JoinRefused, match="differs from the group's"):
        world.run(Life().join())


def test_a_replay_that_cannot_gain_is_refused_with_the_numbers():
    world = World(snapshot=5, head=9)

    def slow_apply(effect):
        world.step += 1
        world.head += 1
        world.news.append(stepped(world.head))
        return effects.Applied()

    world.apply = slow_apply
    with pytest.raises(JoinRefused, match=r"does not gain.* ms .*partly loaded"):
        world.run(Life().join())
    assert not world.told(events.Admit)


def test_a_backlog_that_grows_while_a_pauses_updates_are_delivered_costs_only_a_pull():
    world, life = World(snapshot=5, head=9), Life()

    def apply(effect):
        world.step += 1
        for _ in range(2 * (life.pulls == 1)):
            world.head += 1
            world.news.append(stepped(world.head))
        return effects.Applied()

    world.apply = apply
    world.run(life.join())
    assert (life.member, life.step, life.pulls) == (True, world.head, 2)


def test_a_replay_that_takes_nineteen_twentieths_of_a_step_gets_in():
    world, life = World(snapshot=5, head=15), Life()

    def slow_apply(effect):
        world.step += 1
        if world.step % 20 and not world.told(events.Admit) and world.head - world.step > 0:
            world.head += 1
            world.news.append(stepped(world.head))
        return effects.Applied()

    world.apply = slow_apply
    world.run(life.join())
    assert life.member and life.step > 150


def test_links_that_cannot_carry_the_updates_are_not_tried_twice():
    world, life = World(), Life()
    world.pull = lambda effect: events.Behind("8 Mbps of 80", RUN, (), hopeless=True)
    with pytest.raises(JoinRefused, match="8 Mbps of 80"):
        world.run(life.join())
    assert life.pulls == 1


def test_a_silent_group_refuses_the_join():
    world = World()
    world.tell, world.told = lambda effect: None, lambda kind: []  # No pull finds it admitted.
    world.clock = lambda effect: sum(getattr(each, "timeout_s", 0) or 0 for each in world.seen)
    with pytest.raises(JoinRefused, match="silent"):
        world.run(Life().join())
    assert 600 < world.clock(None) < 800


def test_the_first_gradient_never_leaves_the_trainer():
    world, life = member()
    assert life.rank == 1
    result = world.run(commit(life, b"second", 2.0))
    assert [c.payload for c in world.told(events.Contribute)] == [b"second"]
    assert (result.step, result.used, result.reloaded) == (7, True, False)


def test_a_gradient_of_a_step_that_has_passed_is_dropped():
    world, life = member()
    world.head += 2
    world.news += [stepped(7), stepped(8)]
    result = world.run(commit(life, b"late"))
    assert b"late" not in [c.payload for c in world.told(events.Contribute)]
    assert (result.step, result.used) == (8, False)


def flip_once(world):
    hashes = iter([b"flipped"])
    world.hash = lambda effect: next(hashes, root(world.step))


def test_an_outvoted_member_withholds_its_gradient_and_repairs_itself():
    world, life = member()
    flip_once(world)
    world.news.append(events.AuditResult(6, root(6)))
    assert world.run(commit(life, b"tainted")).reloaded
    assert b"tainted" not in [c.payload for c in world.told(events.Contribute)]
    assert life.rank is not None


def test_a_repair_compares_its_own_step_first_and_pulls_anew_if_that_fails():
    """On the way it follows through a time at which no member held the state."""
    world, life = member()
    flip_once(world)
    world.news.append(events.AuditResult(6, root(6)))

    def pull(effect, ordinary=world.pull):
        if not effect.intact:
            return ordinary(effect)
        world.head, world.news = 7, [standing(7, needed=True), stepped(7), standing(7)]
        return effects.Loaded(RUN, effect.min_step, None)

    world.pull, world.scope = pull, lambda _: ()
    world.check = lambda _: effects.Spoiled("it differs") if world.step == 7 else None
    assert world.run(commit(life, b"")).reloaded
    pulls = [each for each in world.seen if isinstance(each, effects.Pull)]
    assert [(each.min_step, each.intact) for each in pulls[1:]] == [(6, True), (7, False)]


def test_a_standby_that_was_needed_enters_though_another_was_quicker():
    world, life = World(), Life()
    world.run(life.join(standby=True))
    world.news += [standing(5, member=False, needed=True), standing(5, member=False)]
    world.run(life.stand_by())
    assert life.member


def test_a_tie_stops_the_worker():
    world, life = member()
    world.news.append(events.AuditResult(6, None))
    with pytest.raises(NotReproducible, match="none has a majority"):
        world.run(commit(life, b""))


def test_a_dropped_member_replays_is_checked_and_asks_again():
    world, life = member()
    world.head += 2
    world.news += [standing(7, member=False), stepped(7), stepped(8)]
    result = world.run(commit(life, b"stale"))
    assert effects.Witness(8, 1) in world.seen
    assert len(world.told(events.Admit)) == 2
    assert (result.used, result.reloaded, life.rank) == (False, False, 1)


def dropped_beside_a_proven_member_that_differs(audit_result):
    """The group audits its next step once the worker disputes."""
    world, life = member(World(snapshot=5, head=6))
    world.head += 1
    world.news += [standing(world.head, member=False), stepped(world.head)]
    world.witness = lambda effect: (world.head, [b"other"])
    tell = world.tell

    def audit(effect):
        if isinstance(effect.command, events.RootReport) and effect.command.disputes:
            world.news += [audit_result(world.head), stepped(world.head + 1)]
            world.head += 1
        tell(effect)

    world.tell = audit
    return world, life


def test_a_proven_member_is_not_overwritten_on_one_proven_members_word():
    world, life = dropped_beside_a_proven_member_that_differs(
        lambda step: events.AuditResult(step, b"other", sole="w0", against=("",), seconded=None)
    )
    with pytest.raises(NotReproducible, match="only proven member"):
        world.run(commit(life, b""))
    assert life.pulls == 1


def test_one_proven_member_of_several_that_differs_is_overruled_by_an_audit():
    world, life = dropped_beside_a_proven_member_that_differs(
        lambda step: events.AuditResult(step, root(step))
    )
    assert not world.run(commit(life, b"")).reloaded and life.rank is not None


def test_a_repaired_member_that_has_a_rank_disputes_with_its_next_gradient():
    world, life = member(RollingWorld())
    world.news.append(events.AuditResult(6, b"other", outvoted=("",)))

    def repair(effect):
        world.step, world.head = 6, 7
        unheard = events.AuditResult(6, b"other", "w0", seconded=None)
        world.news = [standing(6, rank=1), unheard, standing(7, rank=1), stepped(7)]
        return effects.Loaded(RUN, 6, None)

    def receive(effect):
        assert world.news or effect.timeout_s == 0, (
            "it waits for an audit result that cannot hear it"
        )
        return World.receive(world, effect)

    world.pull, world.receive = repair, receive
    assert world.run(commit(life, b"")).reloaded
    assert life.verification.disputes
    world.run(commit(life, b""))
    assert world.told(events.Contribute)[-1].root == root(7)


def test_an_audit_result_that_did_not_hear_a_standby_is_disputed_and_not_obeyed():
    world, life = World(snapshot=5, head=6), Life()
    world.run(life.join(standby=True))
    world.head = 8
    world.news += [
        events.AuditResult(6, b"other", "w0", seconded=None),
        effects.Promoted(),
        stepped(7),
    ]
    world.news += [events.AuditResult(7, root(7)), stepped(8)]
    world.run(life.stand_by())
    assert [each.disputes for each in world.told(events.RootReport)] == [False, True, False, False]
    assert (life.member, life.pulls) == (True, 1)


def test_a_joiner_is_not_stopped_by_an_audit_result_against_its_forerunner():
    world, life = World(snapshot=5, head=5), Life()
    tell = world.tell

    def admit(effect):
        if isinstance(effect.command, events.Admit) and world.head == 5:
            stale = events.AuditResult(6, b"other", "w0", against=("",), seconded=None)
            world.news += [
                stepped(6),
                stale,
                stepped(7),
                events.AuditResult(7, root(7)),
                stepped(8),
            ]
            world.head = 8
        tell(effect)

    world.tell = admit
    world.run(life.join())
    assert life.member and any(each.disputes for each in world.told(events.RootReport))


def test_a_copy_gives_no_root_until_it_knows_on_whose_word_it_was_taken():
    world, life = World(snapshot=5, head=5), Life()
    pull, tell = world.pull, world.tell

    def land_before_the_view(effect):
        loaded, world.news = pull(effect), []
        return loaded

    def send_the_view_late(effect):
        if isinstance(effect.command, events.Admit):
            world.news.append(standing(5, member=False, sole_proven_member="w0"))
        elif isinstance(effect.command, events.RootReport) and effect.command.lineage.donor:
            world.news.append(standing(5))
        else:
            tell(effect)

    world.pull, world.tell = land_before_the_view, send_the_view_late
    world.run(life.join())
    assert [each.lineage.donor for each in world.told(events.RootReport) if each.root] == ["w0"]


def test_a_repair_that_is_refused_offers_the_old_step_again():
    world, life = member()
    world.news.append(events.Behind("too old", RUN, ()))
    world.snapshot = world.head = 20
    pull, offered = world.pull, []

    def lose_every_source_once(effect):
        offered.append([each.step for each in world.seen if isinstance(each, effects.Publish)][-1])
        assert world.kept == 6
        loaded = pull(effect)
        world.news = world.news if len(offered) > 1 else []
        return loaded if len(offered) > 1 else JoinRefused("every holder was lost", True)

    world.pull = lose_every_source_once
    assert world.run(commit(life, b"")).reloaded
    assert world.told(events.Stranded) == [events.Stranded(RUN, 6, is_untried=True)]
    assert offered == [6, 6] and world.kept is None


def test_refused_repairs_keep_their_distance_and_do_not_flood_the_log(caplog):
    world, life = member()
    world.news.append(events.Behind("too old", RUN, ()))
    world.snapshot = world.head = 20
    pull, receive, tries_s = world.pull, world.receive, []

    def refuse_for_long(effect):
        tries_s.append(world.clock(None))
        return pull(effect) if len(tries_s) > 100 else JoinRefused("the budgets are too small")

    def keep_stepping(effect):
        return [stepped(7)] if 0 < len(tries_s) <= 100 else receive(effect)

    world.pull, world.receive = refuse_for_long, keep_stepping
    assert world.run(commit(life, b"")).reloaded
    assert min(b - a for a, b in itertools.pairwise(tries_s)) >= 1
    assert 1 <= caplog.text.count("budgets are too small") < 10


def test_an_outvoted_copy_is_kept_until_this_workers_apply_matches_again():
    world, life = member()
    flip_once(world)
    world.news.append(events.AuditResult(6, root(6)))
    world.run(commit(life, b""))
    assert world.kept == 6
    world.run(commit(life, b""))
    world.news.append(events.AuditResult(life.step, root(life.step)))
    world.run(commit(life, b""))
    assert world.kept is None


def test_a_gradient_is_given_once_and_with_its_root():
    world, life = member()
    assert world.run(commit(life, b"wild")).used
    assert [each.root for each in world.told(events.Contribute)] == [root(6)]


def left_out(step, **more):
    return events.Stepped(step, ("a",), False, 1.0, b"", (), **more)


@pytest.mark.parametrize(
    ("before", "after", "flaw", "cause"),
    [
        ([left_out(7)], [], 0, "was left out: it was late"),
        ([], [left_out(7)], 0, "was left out: it was late"),
        ([], [left_out(7, unused=("",))], 0, "not that of most members"),
        ([], [left_out(7)], events.Flaw.NONFINITE, "not finite"),
        ([], [events.Rejected(6, "wrong length"), left_out(7)], 0, "wrong length"),
        ([], [events.AuditResult(6, b"other")], 0, "was left out: this worker's state differs"),
        ([], [events.Behind("too old", RUN, ())], 0, "may have been left out: too old"),
        ([standing(6, member=False), left_out(7)], [], 0, "was dropped"),
        ([standing(6, rank=0)], [], 0, "rank, and so its share of the data, has changed"),
    ],
)
def test_every_gradient_that_is_left_out_is_logged_with_its_cause(
    before, after, flaw, cause, caplog
):
    world, life = reload_after_sending(after)
    world.head += any(isinstance(each, events.Stepped) for each in before)
    world.news += before
    world.run(life.commit(events.Contribute(6, 1.0, b"", events.Flaw(flaw))))
    (said,) = (each for each in caplog.messages if "gradient on step 6" in each)
    assert cause in said


def test_a_standby_asks_only_when_the_group_is_short():
    world, life = World(), Life(wanted_size=3)
    world.run(life.join(standby=True))
    assert not world.told(events.Admit)
    world.head += 1
    world.news += [stepped(6), standing(6, member=False, members=2)]
    world.run(life.stand_by())
    assert (life.member, life.step) == (True, 6)


def reload_after_sending(news):
    world, life = member()
    tell = world.tell

    def answer(effect):
        if not isinstance(effect.command, events.Contribute):
            return tell(effect)
        world.snapshot = world.head = 9
        world.news += news
        return None

    world.tell = answer
    return world, life


def test_a_gradient_carries_its_root_and_is_known_to_be_unused_once_that_is_outvoted():
    world, life = reload_after_sending([events.AuditResult(6, root(6)), stepped(7)])
    world.news.append(standing(6, rank=1))
    flip_once(world)
    result = world.run(commit(life, b"sent"))
    assert [each.root for each in world.told(events.Contribute)] == [b"flipped"]
    assert (result.used, result.reloaded) == (False, True) and result.step >= 9


def test_a_gradient_whose_step_was_reloaded_past_is_not_said_to_be_unused():
    world, life = reload_after_sending([events.Behind("too old", RUN, ())])
    result = world.run(commit(life, b"sent"))
    assert (result.used, result.reloaded) == (None, True)


def test_a_copy_proves_nothing_until_an_update_was_applied_to_it():
    world, life = World(), Life()
    world.run(life.join())
    world.news.append(events.AuditResult(5, root(5)))
    world.run(commit(life, b"first"))
    world.run(commit(life, b"second"))
    world.news.append(events.AuditResult(7, root(7)))
    world.run(commit(life, b"third"))
    assert [each.proven for each in world.told(events.Contribute)] == [False, True]


def test_a_namesake_is_named():
    world, life = member()
    with pytest.raises(CredentialsError, match="share a certificate"):
        world.news += [events.Twinned(), standing(world.head, member=False)]
        world.run(commit(life, b""))


def test_a_worker_that_is_dropped_again_and_again_is_not_taken_for_a_twin():
    world, life = member()
    for _ in range(10):
        world.news.append(standing(world.head, member=False))
        world.run(commit(life, b""))
    assert life.member


def test_a_poll_of_a_dropped_worker_asks_to_come_back_and_does_not_wait():
    world, life = member()
    world.news.append(standing(world.head, member=False))
    world.seen.clear()
    assert world.run(life.poll()) and not life.member and world.told(events.Admit)
    waits = [each for each in world.seen if isinstance(each, effects.Receive | effects.Witness)]
    assert waits == [effects.Receive(0)]
    for _ in range(2):
        world.run(life.poll())
    assert life.rank is not None


def test_a_search_for_a_witness_that_is_refused_at_once_does_not_spin():
    world, life = member()
    world.news.append(standing(world.head, member=False))
    world.head += 1
    world.news.append(stepped(world.head))
    answers = iter([JoinRefused("nobody to ask", False), (world.head, [root(world.head)])])
    world.witness = lambda _: next(answers)
    world.run(commit(life, b""))
    refused = next(at for at, each in enumerate(world.seen) if isinstance(each, effects.Witness))
    assert world.seen[refused + 1].timeout_s > 0


def test_a_promotion_outlasts_the_repair_that_it_meets():
    world, life = World(), Life()
    world.run(life.join(standby=True))
    world.news += [events.AuditResult(5, b"the group's"), effects.Promoted()]
    world.run(life.stand_by())
    assert (life.member, life.pulls) == (True, 2)


@pytest.mark.parametrize(("joining", "kind"), [(True, JoinRefused), (False, WorkerClosed)])
def test_a_run_that_all_have_left_raises_a_public_error(joining, kind):
    life = Life()
    life.phase = Phase.JOINING if joining else Phase.TRAINING
    with pytest.raises(kind, match="member has left") as raised:
        next(life._following.take(events.Stalled("every member has left the run", "ended")))
    assert raised.type is kind
