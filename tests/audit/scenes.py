"""The pass `log`: runs of `moorings check` that put the log and the fused send to the test."""

from moorings_check import plan

LOAD = ["--workers=27", "--published=20", "--heirlooms=4", "--probes"]
ARBITER, VOTERS = ["--hosts=7"], ["--hosts=7", "--voters=5"]
RACKS = ["--hosts=9", "--racks"]
# Enough that a repair takes longer than a restart.
LADEN = ["--heirlooms=60", "--memory=1G"]

# A run's seed is its place here, so new ones go last.
SCENES = {
    "arbiter-restarts": ([*ARBITER, *LADEN], ["stop-each", "kill-each"]),
    "voters-restarts": ([*VOTERS, *LADEN], ["stop-each", "kill-each"]),
    "arbiter-racks": (RACKS, ["lose-rack", "lose-rack", "isolate-rack"]),
    "voters-racks": ([*VOTERS, *RACKS], ["lose-rack", "lose-rack", "isolate-rack"]),
    "voters-lost": (VOTERS, ["lose-voters", "lose-voters-long"]),
    "elections": (VOTERS, ["elections-29", "elections-30", "elections-42"]),
    "leaders-killed": (VOTERS, ["kill-leader", "kill-leaders"] * 3),
    "leaders-away": (
        VOTERS,
        ["pause-leader-29", "pause-leader-33", "isolate-leader", "isolate-leader-long", "suspend"],
    ),
    "arbiter-away": (
        ARBITER,
        ["pause-arbiter", "arbiter-outage", "pause-host-29", "pause-host-30", "suspend"],
    ),
    # The drain makes sent puts fail.
    "fused": (
        ["--hosts=5", "--fused=0.7"],
        ["restart", "lose-two", "pause-host-33", "isolate", "drain", *plan.WORKER_FAULTS],
    ),
    "bad-links": (
        [*VOTERS, "--broadcasts=0.2"],
        ["delay", "corrupt", "slow-and-lose", "kill-leader", "lose-two-apart", "crash"],
    ),
}


def check_options(name):
    shape, faults = SCENES[name]
    episodes = [plan.EPISODES[fault] for fault in faults if fault in plan.EPISODES]
    seconds = plan.WARM_UP_S + sum(episode.lasts_s for episode in episodes)
    seed = 1 + list(SCENES).index(name)
    return [*LOAD, *shape, f"--faults={','.join(faults)}", f"--seconds={seconds}", f"--seed={seed}"]
