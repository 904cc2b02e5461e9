"""Stages one rare crisis in a small group, and judges it. Exits 1 if a promise is broken.

A supervisor keeps its group large, so it never meets a lone proven member or a last copy. The seed
moves a drill's victims and moments. It takes the supervisor's options.
"""

import asyncio
import shutil
import sys

from checks import network
from checks.history import History, load
from checks.promises import judge
from checks.stage import Drill, since
from checks.supervisor import Supervisor, arguments, set_up

# The others bound times and errors in a group that keeps its size. Here `drill` does that.
JUDGED = [
    *("1", "2", "4", "6", "api", "seeded", "parts", "audit", "newcomer", "finite", "data", "exit"),
    *("salvage", "recover", "saved", "own", "earlier", "drill"),
]
LOG_KEPT_S = 60


async def lone_proven_member(drill: Drill) -> None:
    """Four newcomers with one wrong `apply` fail, and the founder goes on."""
    (founder,) = await drill.group(1)
    build = drill.rng.choice(["apply", "apply-one-part"])
    crowd = [await drill.start("join", build) for _ in range(4)]
    await drill.stop(*crowd)
    await drill.train(founder, await drill.start("join"))


async def late_program(drill: Drill) -> None:
    """Three proven members whose `apply` goes wrong later lose to two that have served longer."""
    members = await drill.group(2)
    step = since(members[0], "commit")[-1]["step"] + drill.rng.randint(120, 150)
    build = drill.rng.choice(["apply", "apply-one-part"])
    crowd = [await drill.start("join", build, "--late", str(step)) for _ in range(3)]
    await drill.train(*crowd)
    await drill.expect("that step comes", lambda: since(members[0], "commit")[-1]["step"] > step)
    await drill.stop(*crowd)
    await drill.train(*members)


async def outvoted_founder(drill: Drill) -> None:
    """The senior proven member's bit flips as a newcomer pulls from it. The newcomer does not get
    it."""
    members = await drill.group(drill.rng.randint(3, 4))
    for _ in range(3):
        joiner = await drill.start("join")
        await joiner.until("start")
        await asyncio.sleep(drill.rng.uniform(0, 1.5))
        await drill.repaired(members[0], await drill.flip(members[0]))
        await drill.train(*members, joiner)
        await drill.supervisor.strike(joiner, "term", drill.rng)


async def tie(drill: Drill) -> None:
    """One of a pair repairs its flip. If that came inside `apply`, both stop with their states."""
    members = await drill.group(2)
    flipped_at = await drill.flip(victim := drill.rng.choice(members))

    def is_repaired() -> bool:
        return any(r["reloaded"] for r in since(victim, "commit", flipped_at))

    await drill.expect("the flip is found", lambda: is_repaired() or bool(since(victim, "error")))
    await (drill.train if is_repaired() else drill.stop)(*members)


async def tie_broken(drill: Drill) -> None:
    """A standby's copy decides between two members."""
    members = await drill.group(2)
    await drill.standby()
    await drill.train(*members)
    for victim in drill.rng.sample(members, 2):
        await drill.repaired(victim, await drill.flip(victim))
        await drill.train(*members)


async def broken_repair(drill: Drill) -> None:
    """A member that has fallen behind pulls again, and every donor dies in the middle."""
    members = await drill.group(4)
    victim = members.pop(drill.rng.randrange(4))
    await drill.cut(victim, LOG_KEPT_S + 10)
    before, half = network.received(victim.slot), since(victim, "start")[0]["state_bytes"] / 2
    enough = before + drill.rng.uniform(0.4, 1.2) * half
    await drill.expect("it pulls again", lambda: network.received(victim.slot) > enough)
    await drill.kill(members)
    await drill.rescue([victim])


async def closed_in_repair(drill: Drill) -> None:
    """Outvoted workers lose their sidecars, some in mid-repair and some just after it."""
    members = await drill.group(3)
    for late in (False, True, False, True):
        victim = await drill.start("join")
        await drill.train(*members, victim)
        flipped_at = await drill.flip(victim)
        if late:
            await drill.repaired(victim, flipped_at)
        else:
            await victim.loading(3)
        await drill.supervisor.strike(victim, "kill-sidecar", drill.rng)


async def refused_repairs(drill: Drill) -> None:
    """Two members cannot repair themselves within the budget, and drop the last sound one."""
    drill.supervisor.options.budget_bytes = 10_000_000
    members = [
        await drill.start(role, "sound", "--state-bytes", "24000000", founding=4)
        for role in ("found", "join", "join", "join")
    ]
    await drill.train(*members)
    sound, leaver, *spoiled = drill.rng.sample(members, 4)
    await asyncio.gather(*map(drill.flip, spoiled))
    await drill.train(sound, leaver)
    await drill.supervisor.strike(leaver, "term", drill.rng)
    await drill.train(sound)
    await drill.cut(sound, 12)
    await drill.train(sound)


async def only_standbys(drill: Drill) -> None:
    """Every member dies, and the standbys' copies are the last."""
    members = await drill.group(3)
    spares = [await drill.standby() for _ in range(drill.rng.randint(1, 2))]
    await drill.save(members)
    await drill.train(*members)
    await drill.kill(members)
    await drill.rescue(spares)


async def spoiled_survivor(drill: Drill) -> None:
    """The last member's bit flips. Its copy is saved, and so stays the one that several held."""
    members = await drill.group(3)
    await drill.save(members)
    await drill.train(*members)
    survivor = members.pop(drill.rng.randrange(3))
    await drill.kill(members)
    await asyncio.sleep(5)
    await drill.flip(survivor)
    for _ in range(8):  # More than the earlier files that are kept.
        code = await drill.operator.pull(drill.addresses([survivor]), drill.rng, salvage=True)
        drill.require("the last copy is saved", code in (0, 4))


async def older_restore(drill: Drill) -> None:
    """A run that is founded from an old checkpoint takes the name, and the later file stays."""
    members = await drill.group(2)
    await drill.save(members)
    old = drill.supervisor.options.folder / "old.safetensors"
    shutil.copy(drill.operator.file, old)
    (step,) = (file["step"] for file in drill.operator.look())
    await drill.expect("it goes on", lambda: since(members[0], "commit")[-1]["step"] > step + 150)
    await drill.save(members)
    await drill.kill(members)
    await asyncio.sleep(5)
    drill.supervisor.record("recover", code=0, step=step, needed=True, goes_back=True)
    founder = await drill.start("found", "sound", "--restore", str(old))
    await drill.train(founder)
    await drill.save([founder])
    await drill.train(founder, await drill.start("join"))


async def preempted(drill: Drill) -> None:
    """Everybody gets a notice at once, saves its own copy and dies. One file founds a new run."""
    members = await drill.group(3)
    await asyncio.gather(*(drill.supervisor.strike(x, "save", drill.rng) for x in members))
    await drill.expect("all save", lambda: all(since(x, "save") for x in members))
    await drill.kill(members)
    await asyncio.sleep(5)
    file = since(drill.rng.choice(members), "save")[0]["file"]
    drill.require("the file can be restored", "error" not in file)
    drill.supervisor.record("recover", code=0, step=file["step"], needed=True)
    path = drill.supervisor.options.folder / "own" / file["name"]
    founder = await drill.start("found", "sound", "--restore", str(path))
    await drill.train(founder)
    await drill.train(founder, await drill.start("join"))


async def last_notice(drill: Drill) -> None:
    """A worker under a budget saves its copy, and all the others die as it begins."""
    drill.supervisor.options.budget_bytes = 10_000_000
    roles = ("found", "join", "join", "join")
    members = [await drill.start(role, founding=len(roles)) for role in roles]
    await drill.train(*members)
    last = members.pop(drill.rng.randrange(4))
    await drill.supervisor.strike(last, "save", drill.rng)
    await last.until("saving")
    await drill.kill(members)
    await drill.expect("it saves", lambda: since(last, "save"))


async def early_joiners(drill: Drill) -> None:
    """Workers that start long before the founder wait for it, unless they lose their sidecar."""
    drill.neighbors = [drill.supervisor.address(4)]
    orphan, *early, spare = [await drill.start(role) for role in ["join"] * 3 + ["standby"]]
    await asyncio.sleep(drill.rng.uniform(15, 30))
    await drill.supervisor.strike(orphan, "kill-sidecar", drill.rng)
    await drill.train(await drill.start("found"), *early)
    await drill.expect("the standby has the state", lambda: since(spare, "standing"))


async def behind_nat(drill: Drill) -> None:
    """Only the founder can be dialled. Its bit flips, and the others take no harm from it."""
    (founder,) = await drill.group(1)
    others = []
    for _ in range(4):
        drill.hide(len(drill.started))
        others.append(await drill.start("join"))
        await drill.train(founder, *others)
    await asyncio.sleep(5)
    group = await drill.status(founder)
    drill.require("`status` names the single point", group["single_point"] == founder.name)
    drill.require("only the founder votes", await drill.voters(founder) == {founder.name})
    await drill.repaired(others[0], await drill.flip(others[0]))
    await drill.train(founder, *others)
    await drill.supervisor.strike(others.pop(), "kill", drill.rng)
    await drill.train(founder, *others)
    drill.hide(len(drill.started))
    heir = await drill.start("join")
    drill.supervisor.record("heir", life=heir.path.stem)
    await heir.until("start")
    await asyncio.sleep(drill.rng.uniform(0, 1))
    flipped_at = await drill.flip(founder)
    await asyncio.sleep(15)
    await drill.train(*others)
    for life in others:
        drill.hide(life.slot, on=False)
    await drill.repaired(founder, flipped_at)
    await drill.train(founder, *others)
    spared = not any(r["reloaded"] for x in others for r in since(x, "commit", flipped_at))
    drill.require("no sound member pulled again", spared)


async def two_reachable(drill: Drill) -> None:
    """Either of two reachable members may die, since an undialable one votes too."""
    members = await drill.group(2)
    others = []
    for _ in range(3):
        drill.hide(len(drill.started))
        others.append(await drill.start("join"))
    await drill.train(*members, *others)
    await asyncio.sleep(5)
    voters = await drill.voters(members[0])
    drill.require(
        "both vote, and one more", len(voters) == 3 and voters > {x.name for x in members}
    )
    victim = members.pop(drill.rng.randrange(2))
    await drill.survive([victim], [*members, *others])
    drill.hide(len(drill.started))
    await drill.train(*members, *others, await drill.start("join"))


async def mass_death(drill: Drill) -> None:
    """Two of five stable members die at once with every other worker, and no operator is needed."""
    drill.supervisor.options.stable = drill.supervisor.options.names[5:10]
    others = await drill.group(2) + [await drill.start("join") for _ in range(3)]
    workers = [await drill.start("join") for _ in range(3)]
    stable = workers + [await drill.standby() for _ in range(2)]
    await drill.train(*others, *workers)
    await asyncio.sleep(5)
    voters = await drill.voters(workers[0])
    drill.require("only the stable vote", voters == {life.name for life in stable})
    doomed = drill.rng.sample(stable, 2)
    left = [life for life in workers if life not in doomed]
    await drill.survive(others + doomed, left)
    await drill.train(*left, await drill.start("join"))


async def stable_standbys(drill: Drill) -> None:
    """Every worker dies. Three stable standbys keep the run alive for the replacements."""
    drill.supervisor.options.stable = drill.supervisor.options.names[3:6]
    members = await drill.group(3)
    spares = [await drill.standby() for _ in range(3)]
    await drill.train(*members)
    await asyncio.sleep(5)
    voters = await drill.voters(members[0])
    drill.require("only the stable vote", voters == {life.name for life in spares})
    await drill.survive(members + drill.rng.sample(spares, drill.rng.randint(0, 1)), [])
    await drill.train(*[await drill.start("join") for _ in range(2)])


DRILLS = {
    drill.__name__: drill
    for drill in (
        *(lone_proven_member, late_program, outvoted_founder, tie, tie_broken),
        *(broken_repair, closed_in_repair, refused_repairs, only_standbys, spoiled_survivor),
        *(older_restore, preempted, last_notice, early_joiners, behind_nat, two_reachable),
        *(mass_death, stable_standbys),
    )
}


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--drill", choices=DRILLS, required=True)
    options, passed_on = parser.parse_known_args()
    if not (options.link_mbit_s and options.operator and len(options.names) >= 11):
        parser.error("a drill needs --link-mbit-s, --operator and eleven names")
    set_up(options)
    asyncio.run(Drill(Supervisor(options, passed_on)).run(DRILLS[options.drill]))
    findings = judge(History(load([options.folder])))
    broken = [f"{label}: {text}" for label in JUDGED for text in findings.get(label, [])[:8]]
    print(options.drill, "BROKEN" if broken else "kept", *broken, sep="\n    " if broken else " ")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
